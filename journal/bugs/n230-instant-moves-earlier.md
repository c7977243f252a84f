# N230: a cut-off source withholds a timed spec's first frame

**Found by** the simulation, in seed 60003382 at bf917283.

**How it showed.** A timed change was made on a healthy path, and its first frame was never released. The sink counted one lost cycle.

**Cause.** An attached spec with a frame rate keeps the cycle in which a timed change falls, so the new spec's source is told to begin up to a cycle after the instant. That source was
then cut off from the controllers. A put replaced the old spec by one without a rate, and the ledger went back to the plain instant, which the source never heard.

**Fix.** The source [hears of the new instant from its neighbours](k8-k10-k39-hearsay.md). The ledger could not keep the later one, since the spec in between would run past the time that the operator set.

**Test.** `Hearsay.AnInstantThatComesNearerCostsNoFrameOfACameraThatIsOutOfTouch` in `agent_test`. It replaces a marked test that asked the ledger to keep the instant.
