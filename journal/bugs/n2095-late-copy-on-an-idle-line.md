# N2095, open: on an idle line the leader's change for a copy holds the chain's room twice

**Found by** an independent tester, which is a model. It came with the late copies of [N1331](n1331-both-copies-on-one-machine.md), which are kept since that bug was worse.

**How it shows.** The upgrade ends while the camera skips. The change stays on trial until the line starts. Meanwhile the chain says `admitted`, and another chain can get `no_room`.

**Cause.** The ledger does not know whether frames come now, and a trial has no time limit.

**Not chosen, on paper.** The leader could cancel its trial after some seconds. A line with rare frames would then hardly ever get its copy.

**What to do.** Start the line, or `cancel` the change. The leader tries again after ten minutes.

**Test.** `PinnedTrackerOfAnOlderRelease.N2095*` is marked as expected to fail.
