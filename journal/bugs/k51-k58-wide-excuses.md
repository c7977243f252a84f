# K51 to K59: excuses in the checks that were wider than their reasons

**Found by** second readers of the checks, which are models. A wide excuse shows as nothing at all, so each was narrowed and the campaigns were run again.

| | It allowed | It allows now |
|---|---|---|
| K51, K52 | All backdated cycles of a chain, if its sink was killed at any time, or if any agent's clock stepped. | Those of a duty that the sink may not have heard of yet, when it was killed or its own clock stepped. |
| K53 | No check of frames in a run in which plant time was bent. | No check of the frames from half a second before that step. |
| K57, two cameras | One camera's frame for the other's, at any change of camera. | The same, if the former camera was out of touch. |
| K57, a timed spec after a retire | Results for 0.5 s. | Results for two periods and the deadline. |
| K57, a source that has not heard | Misses at all sinks of a graph. | Misses at the sinks that this source leads to. |
| K58, the test of an edit | The old deadline for two seconds. | For a second and a half, which includes the wait until a miss counts. |
| K51, doubt of a host | Any doubt of a host whose clock had stepped, for as long as it lasted. | The same, until a second after a controller has set that clock right. |
| K51, early revocations | After 500 ms and not 750, for the rest of the run. | The same, for two seconds after that step is over. |
| K53, counts | No check of counts in a run in which plant time was bent. | No check for chains that were not over a second before, to their sinks' knowledge. |
| K57, a follower's step | Misses of every attached chain for 0.7 s. | Misses of those that pass an agent whose clock was moved. |
| K54 | Any loss, and any revocation, when a move's new path dies. | Three lost cycles if the move is taken back, except in sanitized builds. A revocation only after the new spec has run. |
| K55 | Any `exposed` of a torn graph whose clear grant does not run. | It is held against the grants that do run. |
| K56 | A bad spec that is `running` after any fault near its trial. | The same, if there was no old spec, or the fault hit that one's grants. |
| K59, seats | Any move of a chain with a seat. | A move for which the history gives merging or healing as the purpose. |

A campaign prints how often five of these excuses were used. The rules of K55, K56 and K59 each have a test of the checker, which fails with the wider rule.

**What is left.** A trial that is cut short has no lower bound on its count (K58). Sanitized builds apply no timed rule (K59), since they are slow in ways that no stall shows. A stall already
excused only the chains that pass the stalled process.
