# N44: a second failure started a displaced chain's clock again

**Found by** an independent tester that is a model.

**How it showed.** A repair was placed on a node that had just died. The chain was revoked 2.4 s after its own failure, or lost its right to
a lower priority's repair.

**Cause.** The displacement was dated anew from the dead repair.

**Fix.** Within its two seconds, a displaced chain keeps its first failure for as long as that lasts.

**Tests.** `Order.ARepairThatDiesBeforeItHasRunDoesNotStartTheTwoSecondsAgain`.

**Cost and limits.** The rule waits for feature version 3.
