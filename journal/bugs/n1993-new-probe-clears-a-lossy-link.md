# N1993: a change of the plant cleared a lossy link between passive switches

**Found by** the simulation, in seed 17 of `--passive --bad-links`.

**It showed** when a trunk was `degraded`, and the plant changed elsewhere. The trunk was called healthy and took new grants, until its loss had been measured again.

**Cause.** Which ways are probed depends on the links' speeds, so a new plant can put a new probe on the trunk. That probe has no history, so its ends report nothing, which counts as working. A link is as good as the best way over it.

**Fix.** A degraded link stays so while any way over it is degraded for no other link's sake (`keep_degraded_links` in `health/judge_passive.cpp`). A new plant may replace every probe over it, so it also stays so for 5 s after a change.

**Test.** `TracedSeed.N1993…`, and the seed, which CI runs.

**Cost.** A mended link takes grants again when the last of its ways has recovered, and not the first. If all its probes are new, a loss that takes over 5 s to measure still clears it for a while.
