# N1566: the counter moved over the frame before's value

**Found by** an independent tester, which is a model. The PLC refused one value as out of range. Frame 20 had 250 defects, and the PLC acted on the 5 of frame 19.

**Cause.** A server carries out the other items of a request when it refuses one, and the counter was one of them.

**Fix.** [The counter is the last word](../adapters-signal-last.md). After a refusal the sink writes zeros and `failed`, and goes on.

**Test.** `test_n1566_*` in `tests/devices/test_opcua_sink.py` failed before the fix.
