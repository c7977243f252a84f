# N161: restarting a switch's agent ended an upgrade early

**Found by** an independent tester that is a model. The fix of [N12](n12-hung-agent-holds-upgrade.md) had caused it, and no release has it.

**How it showed.** The controllers were new, and a switch's agent was away for 1.5 s. The feature version rose, and the healthy old agents behind that switch exited.

**Cause.** No failed node was waited for. But a node also fails with its links, while its agent runs.

**Fix.** A failed node is left out only once its agent has been absent for a lease. That is judged as for verdicts, so a controller's own stall or restart makes no agent absent.

**Tests.** `Feeds.AnAgentThatIsHeardHoldsTheNextVersionBackThoughItsNodeHasFailed`, `test_rolling_upgrade.test_old_agents_hold_it_back_though_their_nodes_have_failed_with_their_switches`.

**Cost.** An upgrade waits 0.3 s longer for a dead node, and for good for an old agent that runs with no working link. `status` names its node.
