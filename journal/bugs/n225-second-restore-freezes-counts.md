# N225: restoring a later backup after an earlier one froze a chain's counts

**Found by** an independent tester that is a model. Release 0.3.0 has it too.

**How it showed.** The chain was `running` and counted nothing, for about as long as the earlier backup had been in force.

**Cause.** A sink ends a duty where its successor begins. That one began long ago, so all that had been counted since the first restore was taken back, and counts that have been told stand still until they are reached again.

**Fix.** A duty from an earlier epoch ends at the restore.

**Test.** `RestoredDuty.NeitherCountsCyclesAgainNorTakesAnyBack`.
