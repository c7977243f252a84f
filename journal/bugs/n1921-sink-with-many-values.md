# N1921: a sink with many values fell behind for good

**Found by** an independent tester, which is a model. With 14 values at 2 ms each and a period of 50 ms, 361 of 405 counts were `late`.

**Cause.** The hold was shortened by twice the time of the counter's request. But the values' request can take much longer, and [the new rule](../who-writes-to-the-plc.md) begins the hold after the count.

**Fix.** The sink measures both requests. Their sum shortens the hold, and also sets what counts as a stall.

**Test.** `test_n1921_*` in `tests/devices/test_opcua_order.py` failed before the fix. The tester's script now gives no `late` in 505 counts.
