# N1881: one lost answer shifted a camera's pictures by a frame

**Found by** an independent tester, which is a model. The answer to one trigger was lost. The next six good frames each had the picture of the frame before.

**Cause.** Aravis sends a command again after 500 ms. The camera exposed twice, and the source counted one picture as owed.

**Fix.** A trigger owes one picture for each time that it can have been sent, and its turn fails.

**Test.** `test_n1881_*` in `tests/devices/test_gige_source.py` failed before the fix.

**Cost.** If the camera obeys only once, the frames of about 0.75 s more are `failed`, by the arithmetic.
