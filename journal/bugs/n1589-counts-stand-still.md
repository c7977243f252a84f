# N1589: counts stood still after a restore

**Found by** an independent tester, which is a model.

**How it showed.** A restore took back a failing spec, and no count rose for as long as that outage had lasted.

**Cause.** The agent took back the misses at the end of a duty that the backup lacked. They had been told, so nothing was added until the sum had passed them again.

**Fix.** A restore takes back no cycle that has been told.

**Test.** `Restore.TakesBackNoMissThatHasBeenTold` failed before.

**Cost.** None.
