# N2053, open: a sink hears `lost` for cycles that went to another

**Found by** an independent tester, which is a model. It is what is left of N1851.

**How it shows.** On a stopped line, a spec with another sink is on trial. A third spec, with the first sink, replaces it just before a timed change to the other sink, which is then cancelled. The first sink hears `lost` for a few cycles of which the other has heard. The counts stay right.

**Cause,** from reading. The forecast keeps one pause for each spec, and the second way back overwrites the first. Nothing has been tried.

**Test.** `OpenWords.N2053*` is expected to fail.
