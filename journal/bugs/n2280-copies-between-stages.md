# N2280: copies between stages made other chains late

**It showed** when sixteen cameras each had a stage that made a tensor of 4.9 MB, and one batch took them all. A control loop on another lane missed a cycle at nearly every batch.

**Cause.** A frame passes from one program's memory to the next one's by a copy. The thread that carries every chain's frames made those of a whole batch at once.

**Fix.** Other threads copy whatever is larger than 128 KiB, and the turns are held back until their inputs are there (`attachment/copier.h`). [Wire threads](../wire-threads.md) has the options.

**Test.** `LargeFrames.AreCopiedByAnotherThread…` in `tests/attachment/large_frames_test.cpp`.

**Left.** The copy still takes its time out of the stage's own slots, and nothing books it.
