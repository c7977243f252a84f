# N207: one wrong wall clock at a backup made a restored changeover early

**Found by** an independent tester that is a model. The fix of [N64](n64-plant-time-goes-back.md) caused it, and it was never released.

**How it showed.** The leader's wall clock was an hour behind when the backup was taken. After the restore plant time jumped by an hour, and a changeover was made at once. So too at the first start after a full stop of 0.3.0.

**Cause.** With no notes of their own, all controllers went by the last leader's wall time. So they bore each other out with one clock's error.

**Fix.** Controllers tell each other how far their wall clocks are ahead of plant time, and a backup has the median. In a ledger below feature version 3, a timed change's own two times come first.

**Tests.** `WallClocks.ABackupHasTheMedianOfThemThoughTheLeadersIsWrong`, `WallClocks.OfAnEarlierReleasesLeaderMakeNoTimedChangeEarly`.

**Cost.** A new field in the controllers' pings.

**What is left.** A ledger of 0.3.0 holds no second clock. If the one that it has was ahead, plant time can still go back once, as it always did in that release.
