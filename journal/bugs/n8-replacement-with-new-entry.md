# N8: a replacement with a new entry stopped all decisions

**Found by** an independent tester that is a model.

**How it showed.** One of three controllers was replaced under another address. The follower was restarted first with the new list, and never
became ready.

**Cause.** The restart needs a cold start, which needs every vote. The former leader had the longest log, and only the old address of the newcomer.

**Fix.** Controllers tell each other their lists. One that cannot reach its own entry for a member tries the address that the member gives for
itself, if a third controller lists it too. It hangs up when that no longer holds.

**Test.** `test_ways_back.test_a_controller_with_a_new_entry_replaces_another_whichever_is_restarted_first`.

**Not chosen.** Answering on the connection that the newcomer dialled would spare even the short stop. But a replaced machine that comes back
would be answered too, and two processes could count as one member.

**Cost.** A field in the peers' introduction. Controllers of 0.3.0 neither send nor use it.
