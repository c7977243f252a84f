# N199: a short cut of the management network revoked an idle chain

**Found by** an independent tester that is a model, in the retest of [N36](n36-stranded-move.md), whose fix had caused it.

**How it showed.** A chain without its camera's program was drained to another node, where its grant could not start. Later an agent on its path lost the controllers for 4 s, and the chain was revoked.

**Cause and fix.** Those of [N195](n195-stranded-timed-change-revoked.md). An idle chain keeps its duty, so it counted as due.

**Test.** `Programs.AnIdleChainThatWasMovedOutlastsAnAgentsAbsence`.
