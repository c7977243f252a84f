# N1926: a camera that was back in time lost its frame

**Found by** an independent tester, which is a model. With a period of 4 s, a cable fault of 0.9 s failed the frame 2.5 s later, and nothing was logged.

**Cause.** The source slept until the trigger, and only then saw that its control had lapsed.

**Fix.** It watches its control while it waits, and takes the camera again at once. A lapse at the trigger itself is logged.

**Test.** `test_n1926_*` in `tests/devices/test_gige_source.py` failed before the fix. The tester's script passes.
