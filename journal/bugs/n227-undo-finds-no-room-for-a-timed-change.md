# N227: an undo found no room for a timed change that it had to set again

**Found by** an independent tester that is a model. A changeover retired a chain that was set for a time, and pinned another to its node. The undo was refused, or half made.

**Cause.** The other chain's old spec was an edit, which kept the new grant. Timed changes are set in a second decision, and nothing made room for them.

**Fix.** An undo file that sets a timed spec asks to make room.

**Test.** `test_an_undo_finds_the_room_of_a_timed_change_again` in `tests/e2e/test_foresight.py`.

**Cost.** Such an undo may move other chains, with no lost cycle, and lists them.

**What is left.** It is still two decisions, so if somebody else has taken that room, the rest may stay undone. The command lists what stands.
`tests/known/test_open_commands.py` shows that, and is expected to fail. Sending the timed part first would not help, since it often needs the room that the other part frees at its commit.
A fix needs the ledger to keep that room for a later request. Its nominations do that only for a request that moves others, and only for seconds, while the first part may be on trial for hours. That was not built.
[N1980](n1980-undo-refused-its-own-room.md) was the same refusal with no other client, and is mended.
