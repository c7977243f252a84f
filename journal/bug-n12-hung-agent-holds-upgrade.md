# N12: a failed node whose old agent hung held an upgrade back

**Found by** an independent tester that is a model.

**How it showed.** With one old agent stopped by SIGSTOP, the feature version never rose, not even once a new agent served that node.

**Cause.** Every open connection counted, whatever its node's condition and whoever was registered for it.

**Fix.** A failed node is never waited for. For any other, only the registered agent's version counts.

**Test.** `Feeds.AnAgentThatHangsHoldsNoUpgradeBackOnceItsNodeHasFailedOrHasAnother`.
