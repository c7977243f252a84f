# N1993: a change of the plant clears a lossy link between passive switches

**Open.**

**Found by** the simulation, in seed 17 of `--passive --bad-links`.

**It shows** when a trunk is `degraded`, and the plant changes elsewhere. The trunk is called healthy and takes new grants, until its loss has been measured again.

**Cause,** from reading. Which ways are probed depends on the links' speeds, so a new plant can put a new probe on the trunk. That probe has no history, so its ends report nothing, which counts as working. A link is as good as the best way over it.

**Not tried.** An end could say that a way is too young to be judged for loss, or the judge could ignore such a way while the link is degraded.

**Test.** `TracedSeed.N1993…` is an expected failure, and the seed is listed in `tests/simulation/open_seeds.cpp`.
