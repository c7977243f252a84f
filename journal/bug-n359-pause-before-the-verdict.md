# N359 (open): a later pause still costs a timed change its priority

**Found by** an independent tester that is a model, in the retest of [N337](bug-n326-n329-n337-timed-change-and-room.md)'s fix.

**Cause.** A timed change takes a repair back only at the final verdict. If the controllers stand still between that repair and the verdict, the two seconds of both are over by then.

No fix was tried. `LostReservation.AndWhenTheyStandStillBeforeTheVerdict` in `repair_test` is expected to fail.
