# N1928: a drain cost a fast triggered camera a frame

**Found by** an independent tester, which is a model. At a period of 40 ms, all eight drains did.

**Cause.** The source kept the camera for at least 50 ms after the last release, and 20 ms after the picture, whatever the period.

**Fix.** It keeps it for half a period, and an eighth after the picture. Half a period after the picture was tried first, and still lost all eight. A camera whose set-up takes over half a period keeps the longer times, since it loses a frame in a drain anyway, and a late turn would cost it more.

**Test.** `test_n1928_*` in `tests/devices/test_gige_source.py` failed before the fix. The tester's eight drains now lose nothing.
