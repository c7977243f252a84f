# N2920: a put without stages was planned again for ever

**It showed** in the simulation, once agents' time was booked more tightly: a put had no answer after 15 s. N2742 was the same fault.

**Cause.** The search for a chain's second grant frees the first one's slots, so it does not see an agent's whole load. It then books the result to find a clash. If no resource was overbooked, it blamed the grant's first job.
A chain without stages has none, and that counted as no clash. The ledger found that the agent lacked time, and sent the put back.

**Fix.** Any booking that fails is a clash (`planner/own_slots.cpp`). `Carry.AStandbyWithoutStagesIsRefusedIfItsEndsHaveTimeForOneGrantOnly` has such a chain.
