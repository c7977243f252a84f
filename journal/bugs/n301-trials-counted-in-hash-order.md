# N301: two trials in a row were counted in the order of a hash table

**Found by** the simulation, in a seed whose counts differed from run to run.

**How it showed.** A timed change came over an open trial, and neither passed. The sink had heard every frame, but in some runs all of the first trial's cycles were counted as lost.

**Cause.** The trials' frames go to the old spec's log, which closes its old periods as later ones come. If the second trial came first, the first one's periods were closed already.

**Fix.** They go in the order of their first frames.

**Test.** `TrialsInARow.AllTheirCyclesCountForTheOldSpec` in `agent_test`.

**What is left.** A trial with a longer period that does not pass is counted in the old spec's periods, so those between its frames are lost (K17). To count it in its own would take a gap in the old spec's log. That was not tried.
