# N208: during an upgrade, the drain of a chain whose model skips never ended

An independent tester that is a model found it. It came with the fix of N65. The sink's agent was upgraded and the edge nodes' were not, and `drain` waited until its timeout.

**Cause.** A skip proves a grant only with a mark of the stages that had its frame. An agent of 0.3.0 sets none, and drops the one that it gets, so each skip looked like the camera's.

**Fix.** Every skip from a new agent has a mark, the camera's too. One without is taken for that of the stage that it comes from.

**Test.** `Skips.SoItDoesWhileAnAgentOnItsWayDropsTheMarkOfWhoSkipped` in `agent_test`.

**Cost.** While an agent of 0.3.0 is on a chain's last stage or behind it, a camera that has skipped for half a second passes a trial, as it does in 0.3.0.
