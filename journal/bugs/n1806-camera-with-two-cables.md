# N1806: a camera with two cables sent by the one that was not booked

**Found by** an independent tester of the fixes, which is a model. It was a Linux machine, set up by its exported script.

**Cause.** The fix of N1691 gave only the host a route.

**Fix.** The device gets one to each host.

**Test.** `test_n1806_*` in `tests/networks/test_two_cards.py` failed before the fix.
