# N253: a move to another phase loses a frame if its end is told late

**Found by** the simulation (seed 80000102 of a3bfc72d).

**Cause.** When an attached chain's new grant has started, the ledger gives the old one half a second more, counted from the entry's own time. Here the controllers lost their majority for 0.6 s
while that entry was on its way. The agents heard of a stop that had passed, and dropped the frames that the camera had sent on the old grant since.

It is **open**, and no fix was tried. The old grant's room would have to stay booked until its camera has said that it has stopped, which is one more report and one more state.

**Test.** `AMoveToAnotherPhaseLosesNoFrameThoughItsEndIsToldLate` in `agent_test` is expected to fail.
