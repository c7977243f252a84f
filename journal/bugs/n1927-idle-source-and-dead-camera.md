# N1927: a source without turns never noticed a dead camera

**Found by** an independent tester, which is a model. It stayed attached, so nothing showed as missing.

**Cause.** Only a copy with control sent heartbeats.

**Fix.** The others read the same register every 2 s, which is too seldom to renew a lease.

**Test.** `test_n1927_*` in `tests/devices/test_gige_source.py` failed before the fix. In the tester's script the source exits after 2.6 s.
