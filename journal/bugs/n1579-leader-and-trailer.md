# N1579: the pace had no time for a picture's leader and trailer

**Found by** an independent tester, which is a model. A hosted, triggered camera in jumbo frames got 0 of 27 pictures through.

**Cause.** The proof allows n - 1 pauses for n packets. A camera that pauses after each packet makes n + 1. The source cannot mend that: a shorter delay would exceed the booked rate, and an earlier trigger would show another piece.

**Fix.** The planner gives the stretch of an attached picture of several packets time for two more. The proof and the grant's format are unchanged, since a run may be longer than it has to be.
A camera that keeps the pace of an older grant without that time gets none in a repair either, or its pace would have to rise.

**Tests.** `test_n1579_*` in `tests/e2e/test_passive_switches.py` failed before the fix, and the tester's script now has 27 of 27. `CameraPace.N1579*` guard the repairs.

**Cost.** A picture of n packets is booked at (n + 1) / (n - 1) times the rate: 29% more for 8 packets, and 0.06% for 5 MB in small ones.

**Left.** A chain that was admitted before gets that time only when it is retired and put again. A picture of one packet gets none, since any sensor's message looks the same.
