# N1703: a very late picture passed for a later frame

**Found by** an independent tester, which is a model. A triggered picture came over 0.5 s after its turn, and was sent as a good frame that was just taken.

**Cause.** N1390's mend forgot the owed picture after 0.5 s, and took the next picture for the next trigger's.

**Fix.** The source counts the triggers that are owed, and no picture is good while any is. A trigger after the 0.5 s only asks for a sign of life. Once a picture has come, the others get half as long again as that one can have taken.

**Test.** `test_n1703_a_very_late_*` in `tests/devices/test_gige_source.py` failed before the fix.

**Cost.** A trigger that the camera ignores now costs about 1.5 s of frames, by the arithmetic, where it cost 0.5 s. A camera whose delay suddenly grows by more than half can still fool the count. Its own timestamps would settle that, but we have no camera whose clock we could test against.
