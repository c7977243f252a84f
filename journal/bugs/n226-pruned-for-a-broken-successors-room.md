# N226: a chain that was pruned for its successor's room did not come back

**In 0.5.0.** Ended: the change stays on trial until the successor has had a frame. Test: `Changeovers.AreTakenBackForATimedSuccessorWhoseSinkComesLate`. The rest of this page tells of 0.4.0.

**Found by** an independent tester that is a model. The successor had a new id and failed every frame, and the old chain stayed retired. 0.3.0 has it too.

**Cause.** A first spec has nothing to go back to, so its failed trial had no consequence.

**Fix.** Beside a retire, a new attached chain is on trial for [its whole changeover](n108-failed-trial-prunes.md). A trial in which its camera's or PLC's program
is away gives no verdict, since those may be started afterwards. `apply --no-wait` stays for such a trial.

**Test.** `test_a_chain_that_was_pruned_for_its_successors_room_comes_back` in `tests/e2e/test_failed_trials.py`.

**The second fix.** Such a trial now begins only once the sink's program is there too, so the camera has no turns until then. `AreTakenBackForABrokenSuccessorWhoseSinkComesLate` in
`tests/agent/changeovers_test.cpp` shows it.

**What is left.** A timed change begins its trial at its instant, whoever is there, and a program may leave during any trial. The changeover then stands, whatever the model does later. No fix was tried.
The same file has a test of the first that is marked as expected to fail.
