# N33: `interrupt_helps` was false for a chain with a timed change

**Found by** an independent tester (a model).

**How it showed.** A refusal said that the put would fit with `interrupt`, and it did not.

**Cause.** The advice freed all of the chain's grants. The ledger keeps those of a timed change.

**Fix.** The advice keeps them too.

**Test.** `Advice.ToInterruptDoesNotCountOnATimedChangesRoom`.

**Cost.** None.
