# N179: `apply --atomic --interrupt` with a broken model undid nothing

**Found by** an independent tester that is a model, in a retest of N108. The chain stays `admitted` with a model that fails every frame, the other changes stand, and the
command exits 5 after its timeout.

**Cause.** An interrupted chain has no old grant to go back to, so the ledger holds no trial and never says `no_result`. The command undoes a changeover only for that.

**Fix.** The sink did report the failed trial, and the ledger had nothing to do with it. Now a put that interrupts an attached chain leaves the record of
[N108](n108-failed-trial-prunes.md), so that report has the leader put the old spec back, with the rest of the changeover.

**A wrong guess** was to undo at the command's timeout. That would also undo a sound model that loads slowly.

**Tests.** `test_a_broken_model_that_has_interrupted_its_chain_is_taken_back` in `tests/e2e/test_failed_trials.py`, and `GiveAnInterruptedChainItsOldModelBack` in `tests/agent/changeovers_test.cpp`.

**Cost.** The chain has a second gap, and the old model's program must still be attached.
