# N2080: an unnamed tracker went on with another's state

**Found by** an independent tester, which is a model.

**How it showed.** The line `[track, m, track]` was put again as `[m, track]`. The tracker that stayed got the state of the one that was left out, and nobody was told.

**Cause.** For stages without a name, their depth among the program's stages counted as a clear match. That is only a position.

**Fix.** It counts only while the number of such stages stays the same. Otherwise the match is unclear, and the put needs `interrupt`. The same rule now lets such stages get names in a step of their own.

**Test.** `StateNaming.N2080*`.
