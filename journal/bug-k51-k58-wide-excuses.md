# K51 to K58: excuses in the simulation that were wider than their reasons

**Found by** second readers of the checks, which are models. A wide excuse shows as nothing at all, so each was narrowed and the campaigns were run again.

| | It allowed | It allows now |
|---|---|---|
| K51, K52 | All backdated cycles of a chain, if its sink was killed at any time, or if any agent's clock stepped. | Those of a duty that the sink may not have heard of yet, when it was killed or its own clock stepped. |
| K53 | No check of frames in a run in which plant time was bent. | No check of the frames from half a second before that step. |
| K57, two cameras | One camera's frame for the other's, at any change of camera. | The same, if the former camera was out of touch. |
| K57, a timed spec after a retire | Results for 0.5 s. | Results for two periods and the deadline. |
| K57, a source that has not heard | Misses at all sinks of a graph. | Misses at the sinks that this source leads to. |
| K58, the test of an edit | The old deadline for two seconds. | For a second and a half, which includes the wait until a miss counts. |

A campaign now prints how often five of these excuses were used.

**What is left.** An agent's clock step still excuses doubt of its host for any cause (K51), a bent plant time still ends the check of counts (K53), a follower's step still covers every attached
chain (K57), and a trial that is cut short has no lower bound (K58). K54 to K56 and K59 are rules for real processes, and are unchanged: a stricter rule there needs hundreds of runs to show that it is steady.
