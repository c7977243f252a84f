# N1760: a late repair waited for the former host on top

**Found by** the simulation, in the first form of [the hosts' pact](../host-pact.md). No release had it.

**How it showed.** In a drill a camera's host went deaf, and its chain got a place only at the final verdict. It ran again after 1.73 s, which leaves no room for a fault of a controller.

**Cause.** The new host counted the old one's lease from the repair, since a controller might have answered that one until then. It also kept making promises to it, because a deaf host goes on asking.

**Fix.** The hosts are told when their chain awaits a repair, and from then on no controller's answer renews a lease for it. A host promises only to one that has just heard it.

**Test.** `HostPact.TheWaitForADeafHostRunsWhileTheChainAwaitsItsRepair`. It needs the new field, so only the seed was seen to fail.

**Cost.** A sound host whose spare is dead pauses a chain that has no place for over 0.7 s, and tells the PLC of those misses afterwards.
