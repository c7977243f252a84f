# N172: a restore onto machines that were set up anew set plant time back

**Found by** an independent tester that is a model, while it tried the fixes of [N7](bug-n7-restore-does-not-take.md) and [N64](bug-n64-plant-time-goes-back.md).

**How it showed.** Plant time went on from the backup's, and a timed change came late by the backup's age.

**Cause.** The running agents voted with the time of the cluster that had just been set up. The log's time was later and won, and since there had been a vote, no wall clock was asked.
The other controllers also remembered their wall clocks' lead over that cluster's time.

**Fix.** A vote or a memory by which it is earlier than the log cannot be of this history, and counts as none.

**Tests.** `WallClocks.CountAgainstAgentsWhoseTimeIsAnotherClusters`, `WallClocks.ForgetWhatTheyKnewOfSuchACluster`.

**What failed.** With only the vote set aside, the change came on time, but plant time still went back.

**What is left.** If the other cluster has run for longer than the backup's had, its time passes for this one's. Agents do not know which cluster their time is from,
as in [N146](bug-n146-new-cluster-old-agents.md).
