# N1923: a lone sink took its own count for another copy's

**Found by** an independent tester, which is a model. One lost answer made it leave out 10 to 13 good results.

**Cause.** A count that had no answer, and was in the PLC after all, always counted as a successor's.

**Fix.** The sink reads the values and the cause back. If they are its own, so is the count. A successor's verdict can be equal, so if one can be ahead, the sink waits a period for its next count. If the deadline leaves no time for that, it gives way as before.

**Cost.** That wait. The fix opened one case: the count is lost, and a successor writes exactly one, with an equal verdict, and then none for more than a period. The sink still takes that count for its own, but writes no older verdict after it, since [their leases](../sink-leases.md) have ended. A PLC that clears the values itself still makes the sink give way.

**Test.** `test_n1923_*` in `tests/devices/test_opcua_order.py` failed before the fix. That is, the one for its own verdict did; the other guards against the opposite mistake. The tester's script now misses none of 686 verdicts.
