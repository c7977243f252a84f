# N172: a restore onto machines that were set up anew set plant time back

**Found by** an independent tester that is a model, while it tried the fixes of [N7](n7-restore-does-not-take.md) and [N64](n64-plant-time-goes-back.md).

**How it showed.** Plant time went on from the backup's, and a timed change came late by the backup's age.

**Cause.** The running agents voted with the time of the cluster that had just been set up. The log's time was later and won, and since there had been a vote, no wall clock was asked.
The other controllers also remembered their wall clocks' lead over that cluster's time.

**Fix.** A vote or a memory by which it is earlier than the log cannot be of this history, and counts as none.

**Tests.** `WallClocks.CountAgainstAgentsWhoseTimeIsAnotherClusters`, `WallClocks.ForgetWhatTheyKnewOfSuchACluster`.

**What failed.** With only the vote set aside, the change came on time, but plant time still went back.

**The other direction.** If the other cluster had run for longer than the backup's, its time still passed for this one's, and a timed change came 17.5 s early.
Agents now name their cluster ([N146](n146-new-cluster-old-agents.md)), and a controller that changes cluster forgets its clock, its wall clock's lead and its counts.
`tests/e2e/test_fresh_starts.py` holds that. Only agents and notes of release 0.3.0 still go by the first rule alone.
