# N1568: the counter could move before the values

**Found by** an independent tester, which is a model. With a server that takes a request's items from last to first, 55 of 56 results were a frame old.

**Cause.** OPC UA leaves the order of a request's items to the server.

**Fix.** [The counter is the last word](../adapters-signal-last.md).

**Test.** `test_n1568_*` in `tests/devices/test_opcua_sink.py` failed before the fix.
