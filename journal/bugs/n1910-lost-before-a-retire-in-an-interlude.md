# N1910: frames that are lost in an interlude just before a retire are in no count

**Open.** It is what is left of [N1350](n1350-lost-in-an-interlude.md) after the fix of [N1843](n1843-misses-after-a-version-ended.md).

**Found by** reading that fix.

**It shows** when a change is cancelled just before its instant, the path fails, and the chain is retired before the way back. `delivery` then lacks the few cycles between the instant and the retire.

**Cause.** The sink does not keep the time at which the version stopped, so it counts only the frames that came.

**What was tried.** `Sinks::end` can lower `unbroken_until_us` to the end of the duty that follows the interlude, and `note_interlude` can bound it by a draining grant's `stop_us`. The cycles before that time are then due. That mended the test below and passed 250 mixed seeds, but came too late for the checks of the release.

**Test.** `RetireInAnInterlude.N1910…` is an expected failure.
