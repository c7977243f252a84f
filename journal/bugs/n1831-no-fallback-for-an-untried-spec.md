# N1831: a new spec's fallback does not stand in for a copy that never answers

**Open.**

**Found by** the simulation.

**It shows** when a protected chain gets a new spec while one copy of its model overruns every frame and does not answer. The fallback on the sound copy gets no frame, so the sink misses more than `gap_us` allows, and the change aborts.

**Cause.** It is the price of [N1130](n1130-trial-kills-the-last-copy.md). Until the program has answered one of a new spec's frames, a sick copy looks just like a recipe that hangs every copy. The agent keeps those frames from the fallback.

**Why it stays.** Starting the fallback would let one mistyped recipe stop other lines again, which is worse than an abort. The agent could start it where nothing else needs that copy, but it does not know the other chains. That was not built.

**Test.** `--seed 7 --controllers 5 --mix --states --with attached` is listed in `tests/simulation/open_seeds.cpp`.
