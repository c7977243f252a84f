# N2440, open: a chain that is changed twice within 0.1 s loses three cycles

**Found by** `simulation --seed 270 --controllers 3`, once the judge's rulings took up to 1 ms in the simulation. No part fails in that run, and no verdict concerns the chain.

**It shows** as three lost cycles at the sink of a simulated chain's second spec, which was in force for only seven.

**Cause, inferred from the trace.** The change was armed 11 ms before its instant, and committed 10 ms after it. Its source confirmed the order only 60 ms after the arming, which is as long as news is held in a flood.
Three periods of 20 ms fit into that time, and the new sink's duty had begun.

It is listed in `tests/simulation/open_seeds.cpp`.
