# N2094: an abort during an upgrade lost the state of a tracker that the failed spec had left out

**Found by** an independent tester, which is a model. It was a regression from the keeper's part of the fix of [N1875](n1875-timed-spec-from-before-the-upgrade.md).

**How it showed.** A timed spec of 0.5.0 had only the second of two trackers, and failed its trial during the upgrade. The first then began anew.

**Cause.** The second's state moved to the first position's key, and the keeper deleted the state that had it.

**Fix.** That state is parked under another key, with the marks of its stage, until a result ends it.

**Test.** `KeepersInAnUpgrade.N2094*`.
