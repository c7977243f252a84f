# N1882: a drain gave the PLC old verdicts after newer ones

**Found by** an independent tester, which is a model. With 0.3 s of loss on the old host's connection, the PLC acted on frames 30, 31, 22, 23 and 32.

**Cause.** A sink with a result in hand took any other copy for its predecessor.

**Fix.** [No word follows one that may be newer](../who-writes-to-the-plc.md).

**Test.** `test_n1882_*` in `tests/devices/test_opcua_order.py` failed before the fix.

**Cost.** The overtaken results never reach the PLC, and it gets no count for them.
