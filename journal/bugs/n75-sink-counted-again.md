# N75: a sink that changed agents counted its chain's whole life again, as lost

**Found by** an independent tester that is a model, on 0.3.0, by removing a PLC's drained first cable.

**Cause.** The PLC went to the agent of its other switch. Only a grant's ends hear that it has started, so that agent still held the grant as `installing`.
It took that to mean that nothing had been sent yet, and that it had seen every cycle since its own start.

**Fix.** An agent notes when a node comes to it, and counts no cycle of that sink from before.

**Tests.** `AdoptedSink.ItsCyclesAreCountedOnlyFromItsArrival`, and `test_a_sink_that_changes_agents_is_not_counted_again` in `tests/e2e/test_two_cables.py`.

**The frames on their way.** The agents hear of the change at different moments, so a frame can be lost, and all are while the new agent is cut off ([N292](n292-device-to-a-deaf-agent.md)).
That broke the promise that a change of the plant loses no cycle unless an interruption is asked for.

| Option | Verdict |
|---|---|
| Both agents serve the device until they have agreed on an instance | It needs a protocol in the feed, the forwarder and the counts, for simulated devices alone. A real program cannot change agents at all. Not built. |
| Refuse the change, as for attached chains | The operator would have to retire chains in order to save one frame. |
| **Refuse it unless it comes with `interrupt`** | Chosen, since moves have the same rule. It also holds for a chain that is admitted while the change waits. |

So the hand-over itself loses frames as before. `DevicePasses` in `agent_test` now bounds them by the new agent's lag, and `DeviceHome` in `repair_test` has the refusal.

N75 and N292 are listed again after [a second reading](../second-reading-of-the-excuses.md).
