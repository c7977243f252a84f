# N1804: one lost picture cost a slow chain three frames

**Found by** an independent tester of the fixes, which is a model. That was 6 s at a period of 2 s.

**Cause.** The fix of N1703 took one step in each turn.

**Fix.** It uses the time before the next trigger.

**Test.** `test_n1804_*` in `tests/devices/test_gige_source.py` failed before the fix.
