# N1510: the backup of an old release set plant time back

**Found by** an independent tester, which is a model.

**How it showed.** After an upgrade from 0.3.0 and a restore of the backup from before it, plant time went back 10 s.

**Cause.** The lead of the wall clock was the wall time of the last change of a chain, less the plant time of the last entry. The log's time goes on while no chain changes.

**Fix.** Both times are taken from the newest status.

**Test.** `WallClocks.OfAnEarlierReleaseAreReadFromBothTimesOfOneStatus` failed before.

**Cost.** None.
