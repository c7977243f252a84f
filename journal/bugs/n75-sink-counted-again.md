# N75: a sink that changed agents counted its chain's whole life again, as lost

**Found by** an independent tester that is a model, on 0.3.0, by removing a PLC's drained first cable.

**Cause.** The PLC went to the agent of its other switch. Only a grant's ends hear that it has started, so that agent still held the grant as `installing`.
It took that to mean that nothing had been sent yet, and that it had seen every cycle since its own start.

**Fix.** An agent notes when a node comes to it, and counts no cycle of that sink from before.

**Tests.** `AdoptedSink.ItsCyclesAreCountedOnlyFromItsArrival`, and `test_a_sink_that_changes_agents_is_not_counted_again` in `tests/e2e/test_two_cables.py`.

**What is left.** The agents hear of the change at different moments, so a frame that is on its way to or from the device just then can be lost.
`DevicePasses` in `agent_test` has a test of that, which is expected to fail. It hands the agents their new nodes itself, so it would not show a fix that lies in the controllers.
