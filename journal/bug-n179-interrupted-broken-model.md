# N179: `apply --atomic --interrupt` with a broken model undoes nothing (open)

**Found by** an independent tester that is a model, in a retest of N108. The chain stays `admitted` with a model that fails every frame, the other changes stand, and the
command exits 5 after its timeout.

**Cause.** An interrupted chain has no old grant to go back to, so the ledger holds no trial and never says `no_result`. The command undoes a changeover only for that.

**No fix was tried.** To undo at the timeout would also undo a sound model that loads slowly, and give its chain a second gap. The ledger would have to record the
sink's verdict on a first spec too. Until then, `apply --undo` gives the way back.

**Test.** `tests/known/test_open_commands.py`, marked as expected to fail.
