# N2300: a spare served beside a host that had only lost its management cable

**Found by** an independent tester, which is a model.

**How it showed.** A line's only host was `unreachable`, and a spare machine was started for its node. The camera had two turns in each cycle, and the PLC two results, with no end.

**Cause.** A second agent was turned away only while a controller heard the first.

**Fix.** It is refused while a neighbour hears the first, and waits until [that one's lease](../device-lease.md) has run out. A spare that has waited tells of no cycle from before then.

**Tests.** `SpareHost.N2300*`.
