# N1260 to N1263: found while giving hosts their stints

[Stints](../stints.md) has the design. The tests are in `tests/simulation`.

**N1260, mended for drains.** A sink passes to another host at the named instant, also if the camera's agent has not heard of it. The frames then reach the old host, which is silent, and the new one calls them lost.
Before, the PLC heard both. An agent without controllers follows its neighbours, but took a migration's held grant for that of a new camera, and so stopped altogether. That part is mended (`UnheardDrain.ReachesTheCamerasHostThroughItsNeighbours`).
In a drain [the former host now keeps the sink](../late-handovers.md) for those frames.

**N1261, mended.** This is the half of N1251 in which a PLC heard nothing of 14 frames. It had no host. A timed change had aborted an open change, whose way back lay after the timed instant.
The old spec was then repaired, and the sink's agent took that grant's term to end the timed spec's. From then on it passed results on, but told of no missing frame.
A way back that a timed change overtakes now ends nothing. Test: `Coincidences.ASinkHearsOfMissesAfterATimedChangeHasOvertakenAnAbort`.
The other half, two cycles called lost, was a drain during a change (N1111). The camera that was cut off had no part in it.

**N1262, mended.** A retire was confirmed by the camera's new host, while the former one was unheard and still triggered the camera. A former host that is not heard is now named as `unconfirmed`.
Test: `FormerHost.IsNamedAsUnconfirmedByARetireWhileItIsNotHeard`.

**N1263, mended.** A camera died as its hosts froze for 1.3 s. Its 0.9 s of silence began at their waking, so its chains were not revoked within 2 s. The silence is now dated up to 0.4 s into the stall, as on a cable.
Test: `Hosted.ACameraThatDiesAsItsHostsFreezeIsGivenUpWithinTwoSeconds`.
