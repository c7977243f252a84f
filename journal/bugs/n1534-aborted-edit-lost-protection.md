# N1534: an aborted changeover left a chain without its standby

**Found by.** An independent tester, which is a model.

**How it showed.** A changeover dropped a standby or `protection`. A newcomer took that room before the commit, so after the abort one failure revoked the chain.

**Cause.** The step was an edit, which gives the running version its new spec at once. Settling then let the spares go.

**Fix.** In a changeover that could be aborted, such a step becomes a version of its own, in the slots of the old one. The old version is then kept, repaired and protected like any other.

**Test.** `KeptRoom.N1534…`. It was seen to fail without the fix.

**What went wrong on the way.** The review proposed to go by the stronger of two specs in three places. A second version needs no such rule.

**Cost.** The chain gets new grants, and its changeover is open for a moment even if the other puts only add chains.
