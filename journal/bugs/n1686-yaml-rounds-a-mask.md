# N1686: YAML rounded a 64-bit mask

**Found by** an independent tester, which is a model. JSON kept it.

**Cause.** YAML tried a signed integer and then a float.

**Fix.** It tries an unsigned one between them, as JSON does. Both read a whole number beyond 64 bits as a float.

**Test.** `test_n1686_*` in `tests/e2e/test_round_trips.py` failed before the fix.
