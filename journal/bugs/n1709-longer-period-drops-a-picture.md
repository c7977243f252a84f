# N1709: a longer period dropped a picture untold

**Found by** an independent tester, which is a model. It did in 9 of 105 changes.

**Cause.** The source took the longer wait for a break in its turns. It stopped the camera, and threw the waiting pictures away.

**Fix.** A break is measured by the longer of both periods. If the camera was stopped though there was none, the next frame is `failed`.

**Test.** `test_n1709_*` in `tests/devices/test_gige_source.py` failed before the fix.

**Cost.** Such a change can still cost that frame, since the camera is stopped before the source learns of the new period. To lose none, a turn would have to say when the next one comes.
