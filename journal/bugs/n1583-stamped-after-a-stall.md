# N1583: pictures that had waited through a stall were stamped as fresh

**Found by** an independent tester, which is a model. Frames said that they were taken up to 275 ms later than they were.

**Cause.** Aravis stamps a picture when it reads the first packet, and not when that arrives.

**Fix.** The camera's own timestamps, beside those of the last eight pictures, tell how long it has waited. If there are none, a thread that watches for stalls decides, and the frame then says no time (`gige_times.c`).

**Test.** `test_n1583_*` in `tests/devices/test_gige_source.py` failed before the fix.

**Cost.** `taken_us` can be missing after a stall. If a camera's clock is set back by less than the time between two pictures, the next eight are stamped too early by that.

**Not chosen.** The kernel's stamp of the packet, since Aravis reads many at once and gives out neither stamp nor socket.
