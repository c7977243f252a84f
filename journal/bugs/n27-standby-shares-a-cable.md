# N27: a standby went on sharing a cable after the plant gained another

**Found by** an independent tester (a model).

**How it showed.** A PLC got a second cable. Both grants stayed on the first, the status lacked nothing, and cutting it lost cycles.

**Cause.** A plant change looked for new ways only for chains with `protection`.

**Fix.** It also marks a standby that shares a part with a way around. The status says `standby_missing`, and the old standby runs until a new one does. This begins with feature version 3, whose rise looks at every chain.

**Test.** `PlantChange.MovesAStandbyOffACableThatItNeedNoLongerShare`.

**Cost.** Where each shared part could be avoided, but not all at once, every plant change has the standby planned once more.
