# N1890: a lost leader cost the next picture too

**Found by** an independent tester, which is a model. Four lost packets gave eight `failed` frames.

**Cause.** Aravis takes a picture's id from its leader. Without one the buffer keeps an old id, so the next picture looked like a gap.

**Fix.** A picture that is not whole counts as the next one, whatever its id.

**Test.** `test_n1890_*` in `tests/devices/test_gige_source.py` failed before the fix.
