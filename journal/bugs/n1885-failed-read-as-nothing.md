# N1885: the PLC read a failed inspection as `nothing`

**Found by** an independent tester, which is a model. That happened 7 times in 20 lost packets.

**Cause.** Any cause could replace another at once, since their values are the same. But the PLC reads the cause too.

**Fix.** Only the same cause may follow at once.

**Test.** `test_n1885_*` in `tests/devices/test_opcua_order.py` failed before the fix.
