# N1569: stopping the GigE source triggered a picture early

**Found by** an independent tester, which is a model. With a lead of 40 ms, the last frame of each stop was exposed over 300 ms before its release, and was good.

**Cause.** A signal ends `clock_nanosleep`, and the trigger followed at once.

**Fix.** The sleep goes on after a signal, so the turn in hand is served as usual.

**Test.** `test_n1569_*` in `tests/devices/test_gige_source.py` failed before the fix.

**What failed.** The first version of that test passed without the fix. It always sent its signal at the same phase of the period, which lay outside the sleep. It now steps through the period.

**Cost.** A stop takes up to a period.
