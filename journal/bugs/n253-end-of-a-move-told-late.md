# N253: a move to another phase loses a frame if its end is told late

**In 0.5.0.** Ended by [orders](../orders.md): the old room stays booked until the camera has confirmed, so the frames that it has taken go on. The test is no longer marked. The rest of this page tells of 0.4.0.

**Found by** the simulation (seed 80000102 of a3bfc72d).

**Cause.** When an attached chain's new grant has started, the ledger gives the old one half a second more, counted from the entry's own time. Here the controllers lost their majority for 0.6 s
while that entry was on its way. The agents heard of a stop that had passed, and dropped the frames that the camera had sent on the old grant since.

It is **open**. One fix was tried in the agents' rig: a frame whose camera has had its turn goes on along a grant that drains, whatever its stop. Of five delays that cost the sink a frame, from 520 to 706 ms, four then cost none.
But at 703 ms a frame was still not good, and all those frames use slots that the ledger may have given to another chain by then. A chain that is moving must not harm one that is not, so that was not kept.
The old grant's room would have to stay booked until its camera has said that it has stopped. That is one more report and one more state, and was not built.

**Test.** `AMoveToAnotherPhaseLosesNoFrameThoughItsEndIsToldLate` in `agent_test` is expected to fail.
