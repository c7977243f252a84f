# N1851: a sink heard `lost` for the whole of a trial that had gone to another sink

**Found by** reading the trace of a seed of the simulation, which had failed for something else.

**How it showed.** A spec with another sink was on trial, and was aborted just before the chain's timed change. The first sink then heard `lost` for the last 2 s of cycles, in none of which a frame had been sent to it.

**Cause.** The old spec never got the source back, since the timed change came first. So no pause was noted for it, but its term was stretched to the timed instant all the same.

**Fix.** The pause is noted then too. To keep the term's former end was not enough, since the end of its duty stretched it again.

**Test.** `Coincidences.N1851*` failed before.
