# N1638: one camera's slow frames cost the other chains half of theirs

**Found by** an independent tester, which is a model.

**It showed** when one chain's frames took 0.3 s each. The others moved to the second copy, and the slow chain tried that copy again and again.

**Cause.** Nothing kept slow frames from a process that others were waiting for. Those others then failed on the first copy and did well on the second, so the copy was blamed, and the slow chain was driven after them.

**Fix.** The agent withholds a chain's frames once they have overrun three times in a row, over 0.4 s, and another chain has missed a turn for it (`carrier/slow_frames.h`). It lets one through after 0.2 s, 0.4 s and so on, up to 30 s.
The chains of a batch that keeps overrunning are first tried one at a time.

**Not built.** The report proposed to leave the frames that had only waited out of the streaks. The others would then stay beside the slow chain, and go on losing frames. They also need those streaks to leave a process that hangs.

**Wrong guess.** The first hold lasted a second. A tester made a model slow on all frames for 0.5 s, and the chain that had the process first was out for that second too.

**Tests.** `SlowFramesAreWithheldUntilOneIsQuickAgain` and the four after it in `tests/agent/shared_process_test.cpp`. In one run of the tester's script the others lost 19 of 600 frames, where they had lost 276.

**Cost.** A camera that has been mended waits up to 30 s for its try. After a batch has overrun for 0.4 s, its chains come back one in each period.

## Slow frames between quick ones

One quick frame cleared the record. So we let each turn that another chain missed put the slow frames ten quick ones in debt, and kept the record until that was paid. The marked test passed.

An independent tester, which is a model, then found two worse bugs. A model's own pauses of 0.25 s every 2 s got 138 of one chain's 400 sound frames withheld. And one slow frame after a mended camera brought back a hold of 19 s.
The record had kept its count of overruns and its hold too, so that fix was undone.

**The second fix** has no debt. Four quick frames in a row clear the record, as do quick frames for 0.4 s, or one if no other chain has missed a turn.
`SlowFramesBetweenQuickOnesAreWithheldToo` failed without it, and the two tests after it have the tester's two cases.

**What is left.** Slow frames with four or more quick ones between them are not withheld. They look like a model's own pauses, and a hold would then cost sound frames and help nobody.
`SoAreThoseWithFiveQuickOnesBetween` is marked as expected to fail.

**Since then** [one rule](../late-frames.md) has replaced this one, in `turns/conduct.h`. It also withholds slow frames that have up to seven quick ones between them.
