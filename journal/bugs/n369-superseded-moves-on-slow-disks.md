# N369: moves that supersede each other lose cycles on slow disks

**Found by** `test_faults`, in a run during which each sync took 0.3 to 0.55 s for three seconds, since the disk was being filled. A simulated chain got three puts in a row, and lost 41 cycles in one gap.

**What is known.** It takes a put that follows the arming of the last one in the log. Five puts that each came before the arming lost nothing. The ledger dates an instant by its own time, which a slow commit leaves behind.
So the source hears of the instant, and of the abort's way back, when both have passed. The rules involved are new in 0.5.0, so it is probably a regression; the scene was not run on 0.4.0.

**A wrong guess.** An aborted grant stops 250 ms after the way back, so I took the gap for frames that a late source sent beyond that. With 3 s instead, the same seven of eight runs lost nearly as many: 4 to 32 cycles, against 4 to 37.

**Cause of the long gap.** The frames do arrive. The source goes on with the aborted version until it hears, while the sink expects the old one again. In `Sinks::arrive`, a frame of another version covers its cycle only if the chain is attached.

**A fix that was dropped** let simulated frames do so too. Eleven such moves then missed only 3 to 5 cycles in all. But a seed counted 177 cycles where 144 were due, and `Move.WithNoControllerOneWhoseOldPathFailsCountsEachCycleOnce` failed.
The next thing to try is to allow it only for versions that take turns at one source, and not for those that overlap.

**Mended.** A frame of another version covers a cycle if either version has a term, so that they take turns. It counts for the cycle that it was released in, whatever the two phases;
that was the 3 to 5. The double count had another cause: a sink kept only 64 runs of good and bad cycles, and could not take back older ones.

**Test.** `Coincidences.MovesThatSupersedeEachOtherOnSlowDisksLoseNoCycle` in `scripts_test`.
