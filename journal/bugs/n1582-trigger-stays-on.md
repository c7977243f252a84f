# N1582: a camera kept an earlier run's software trigger

**Found by** an independent tester, which is a model. After a run with `--trigger`, one without it got no picture, and nothing was a miss.

**Cause.** A camera keeps its features.

**Fix.** Without `--trigger`, the source turns a software trigger off before it applies `--set`. A trigger on an input stays, since users set that up in the camera.

**Test.** `test_n1582_*` in `tests/devices/test_gige_source.py` failed before the fix.
