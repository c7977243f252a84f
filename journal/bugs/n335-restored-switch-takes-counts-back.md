# N335: counts stood still after a restore

**Found by** an independent tester that is a model. Release 0.3.0 has it too.

**How it showed.** A backup held a timed change, which was then cancelled. After its time had passed, the backup was restored. The chain ran, but its counts stood still for as long as that time lay back.

**Cause.** The restored ledger makes the change, and dates it at its set time. The sink took back every cycle that it had counted since. Counts never fall, so the row waited until it had caught up.

**Fix.** An end that is dated before a restore takes back only the misses since the last good cycle. So a chain that did switch by itself, while no controller ran, is still counted up to its instant alone.

**Test.** `RestoredDuty.ItsEndTakesBackOnlyTheMissesSince` in `agent_test`, for both cases. The tester's script passes with a put, a retire, and a change that was made.

**The rest.** An outage that was still going on at the restore was taken back with those misses. Now the misses also stay up to the last time at which the controllers before the restore said that the duty was in force.
`RestoredDuty.N335*` failed before. Misses between then and the restore are still left out, since the chain may have switched by itself, but no client has been shown those.
