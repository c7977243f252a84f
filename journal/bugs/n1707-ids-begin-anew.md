# N1707: pictures vanished when the camera numbered them anew

**Found by** an independent tester, which is a model. After a retire and a put, 53 of 70 pictures never came, and none was a miss.

**Cause.** Aravis drops ids that lie up to 100 behind the last of its stream.

**Fix.** Each run of the camera has a stream of its own.

**Test.** `test_n1707_*` in `tests/devices/test_gige_source.py` failed before the fix.
