# N118: an undo interrupted a chain whose priority alone had changed

**Found by** an independent tester that is a model, on 0.3.0. The chain was on another node than the one that lacked room, and lost cycles.

**Cause.** If an add lacked room, every changed chain was interrupted.

**Fix.** A chain is spared if its dry run keeps its grant and its messages and stages are the same.

**Test.** `test_an_undo_interrupts_no_chain_that_keeps_its_grant` in `tests/e2e/test_asked_for.py`, which fails on 0.3.0.

**Wrong at first.** Sparing every chain that keeps its grant made the undo fail. A job that becomes shorter keeps its long grant, and that is the very
room which the pruned chain needs back.
