# N1579, open: the pace has no time for a picture's leader and trailer

**Found by** an independent tester, which is a model. A hosted, triggered camera in jumbo frames got 0 of 27 pictures through.

**Cause.** The proof allows n - 1 pauses for n packets. A camera that pauses after each packet makes n + 1.

**What it needs.** The planner must book two more pauses on a hosted camera's stretch, which changes what a grant books. The source cannot mend it: a shorter delay would exceed the booked rate, and an earlier trigger would show another piece. Until then, add two packet delays to the camera's `jitter`.

**Test.** Its script in `tests/known/finds/open.txt` is expected to fail.
