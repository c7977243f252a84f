# N2127: after a restore, an armed change stopped the line at its time

**Found by** an independent tester, which is a model. It came in with the first fix of [U3](u3-freed-room-used-twice.md), and was in no release.

**How it showed.** The backup had an armed change, and one agent was not heard after the restore. The new spec's server died, and it got another place. At its time the old spec stopped, and the new one never started.

**Cause.** The new grant awaited its room like that of any new spec, though its change could no longer wait.

**Fix.** It counts as a move, which [does not wait](n2124-no-move-after-a-restore.md) for lost grants.

**Test.** `LostGrants.N2127ANewPlaceOfAnArmedSpecDoesNotWait`.

**Cost.** As for other moves, it can overlap a lost grant.
