# N1101: a zone's fallback never started

Found by `--dark-zone`, seed 120000321 on 5 controllers.

**Symptom.** An attached chain lost 23 cycles with its zone, where its gap allowed one.

**Cause.** A drain had added a fallback for the edge node alone. It began nearer to the failure and settled the notice, but had no reserve.

**Fix.** Such a fallback does not settle the notice while one for a zone exists (`agent/switching.cpp`).

**Test.** `ZoneReserve.IsUsedAlsoByAChainThatHasAFallbackForTheNodeAlone`.
