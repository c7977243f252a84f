# N1629: a chain was `impossible` because its host's slow cable was listed first

**Found by** an independent tester, which is a model. The same cluster admitted it with the cables in the other order.

**Cause.** One way to each host is tried, and of two equally short ones that was the first.

**Fix.** [The ways to a host have one order](../routed-way.md), in which the faster cable comes first.

**Test.** `TwoCards.N1629*` in `tests/planner` failed before the fix.

A short, slow way still comes before a longer, fast one, which a simulated chain [tries next](n1608-hosts-in-combination.md).
