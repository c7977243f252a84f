# N2033: an atomic prune with a rollback retired the working chain

**Found by** an independent tester, which is a model. It came with the fix of N1986.

**How it showed.** A successor had never had a frame, and an open change had given it another spec. `apply --atomic --prune` with its first spec retired the old chain for good.

**Cause.** The command left the condition `tried` off every chain whose open change it corrects, and counted on the new trial. But a put of the committed spec gets none.

**Fix.** Such a put keeps the condition.

**Test.** `test_pruning.test_n2033_*`.
