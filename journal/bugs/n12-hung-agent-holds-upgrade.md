# N12: a failed node whose old agent hung held an upgrade back

**Found by** an independent tester that is a model.

**How it showed.** With one old agent stopped by SIGSTOP, the feature version never rose, not even once a new agent served that node.

**Cause.** Every open connection counted, whatever its node's condition and whoever was registered for it.

**Fix.** A failed node is not waited for, once its agent has gone ([N161](n161-upgrade-ends-early.md)). For any other, only the registered agent's version counts.

**Test.** `Feeds.AnAgentThatHangsHoldsNoUpgradeBackOnceItsNodeHasFailedOrHasAnother`.
