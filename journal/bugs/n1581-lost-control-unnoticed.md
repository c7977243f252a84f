# N1581: a source that had lost its camera skipped every period

**Found by** an independent tester, which is a model. It stalled for 4 s, and its spare took the camera. No picture came any more, and nothing was a miss.

**Cause.** The camera's register says that somebody has control, but not who. So Aravis saw no loss.

**Fix.** [Control counts as lost after a gap in the heartbeats](../who-controls-the-camera.md). Turns then fail until the source has the camera again.

**Test.** `test_n1581_*` in `tests/devices/test_gige_source.py` failed before the fix.
