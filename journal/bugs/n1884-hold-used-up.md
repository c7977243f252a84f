# N1884: after one lost packet the PLC missed a verdict

**Found by** an independent tester, which is a model. In 25 losses, 25 verdicts stayed for 4 ms in place of 50. The PLC missed 11, and took 5 twice.

**Cause.** The hold began before a word's three requests, so a slow one used it up.

**Fix.** It begins when the server has answered the count.

**Test.** `test_n1884_*` in `tests/devices/test_opcua_order.py` failed before the fix.

**Cost.** A sink that is behind catches up more slowly. If a request takes over 15% of a period, the hold is shortened so that it catches up at all.
