# N2351: a lost room of the hosted campus revoked three chains in four

**Found by** the [live run of the campus](../where-the-time-goes.md#with-port-levels-affabb3c).

**Causes.** A repair could go without headroom, so one tight graph closed a trunk to hundreds. `assign` put a building's spare hosts behind half of its trunks. Searches in vain had no bound, and each round waited for its slowest.

**Mend.** [One pass for a crowd](../crowds.md). In the repairs alone, a room now settles in 1.6 to 1.7 s, and revokes fewer than one pass by priority does. It is an aim for speed, so it has a benchmark, `bench/repair_timeline.cpp`.
