# N1945: a spare OPC UA sink without its agent counted losses on a healthy chain

**Found by** an independent tester, which is a model. A spare host booted, and its sink started before its agent. With a period of 1 s, it moved the counter seven times between two good results.

**Cause.** A new copy watched the counter for 0.3 s. If nobody moved it, the copy took itself for the one in use, and counted `lost` for want of an agent.

**Fix.** Only a copy that has had a result counts losses. The watch is gone, since no time is long enough for every period.

**Cost.** The only copy, if it starts while its agent is down, leaves the counter standing. The PLC stops the line for that, as the manual asks.

**Test.** `test_n1945_*` in `tests/devices/test_opcua_order.py` failed before the fix. The tests that used a lone sink's `lost` as their traffic now give it one word first.
