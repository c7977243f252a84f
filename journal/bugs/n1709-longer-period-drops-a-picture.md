# N1709, open: a longer period can drop a picture untold

**Found by** an independent tester, which is a model. It did in 9 of 105 changes. The GigE source takes the longer wait for a break in its turns, and stops the camera.

Comparing with the longer of both periods would mend only half: the camera is stopped before the source learns of the new period.

**Test.** Its script in `tests/known/finds/open.txt` is expected to fail.
