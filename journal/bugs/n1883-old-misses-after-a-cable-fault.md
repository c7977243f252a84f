# N1883: an old host wrote misses among its successor's results

**Found by** an independent tester, which is a model. After its cable had been out for 0.9 s, it wrote zeros and `lost` 20 ms after a good verdict.

**Cause.** As for N1882. It also judged a word's age before the read that blocked.

**Fix.** [The rule](../who-writes-to-the-plc.md) is applied after each read, to causes too.

**Test.** `test_n1883_*` in `tests/devices/test_opcua_order.py` failed before the fix.
