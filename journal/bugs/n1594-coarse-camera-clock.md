# N1594: a camera with a coarse clock sent faster than was booked

**Found by** an independent tester, which is a model. It was set to 755 Mbit/s, where 736 were booked.

**Cause.** Aravis rounds the packet delay down to the camera's ticks.

**Fix.** The source adds just under a tick first.

**Test.** `test_n1580_n1594_*` in `tests/devices/test_gige_source.py` failed before the fix.

**Cost.** That camera now sends 712 Mbit/s, so its picture takes 3% longer than booked, which its `jitter` must cover.
