# N112: an undo passed over timed changes

**Found by** an independent tester that is a model, on 0.3.0. Applied before the switch, the undo of a timed changeover exited 0 and left the line
with no chain afterwards. The undo of a prune did not bring back a chain that was set to start later.

**Cause.** A change that was only set for a time counted as one that somebody had undone already. And the undo kept only specs in force.

**Fix.** An undo is stale while the change that it is to replace is still to come, and points to `cancel`. It carries each timed change that its
changeover ended, in `next`, which is set again [as for a saved list](n111-own-list-starts-early.md).

**Test.** `test_the_undo_of_a_timed_changeover_waits_for_the_switch` and `test_an_undo_sets_the_timed_changes_again_that_were_ended` in
`tests/e2e/test_asked_for.py`. Both fail on 0.3.0.

**Cost.** The timed changes are a second decision.

**The retest** found that the timed change was refused for the room of the very chain that the undo had retired, which still drained. It is now tried
again when that is gone, and if it is refused for good the undo is taken back. `test_an_undo_sets_a_timed_change_in_the_room_that_it_frees` has that.
