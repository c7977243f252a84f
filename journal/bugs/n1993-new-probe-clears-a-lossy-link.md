# N1993: a change of the plant clears a lossy link between passive switches

**Open.**

**Found by** the simulation, in seed 17 of `--passive --bad-links`.

**It shows** when a trunk is `degraded`, and the plant changes elsewhere. The trunk is called healthy and takes new grants, until its loss has been measured again.

**Cause,** from reading. Which ways are probed depends on the links' speeds, so a new plant can put a new probe on the trunk. That probe has no history, so its ends report nothing, which counts as working. A link is as good as the best way over it.

**What was tried.** `blame_for_poor_ways` can keep a link blamed for a poor way over it that no other link explains. That mended the test and the seed, and passed `health_test` and 120 seeds of that kind, but came too late for the checks of the release.
It would not help if the new plant replaced every probe over the link.

**Test.** `TracedSeed.N1993…` is an expected failure, and the seed is listed in `tests/simulation/open_seeds.cpp`.
