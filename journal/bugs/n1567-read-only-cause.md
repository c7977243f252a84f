# N1567: a cause that could not be written made misses look good

**Found by** an independent tester, which is a model. Each restart of the sink gave the PLC zeros, cause 0 and a new count.

**Cause.** As for N1566.

**Fix.** [The counter is the last word](../adapters-signal-last.md), so it stays if the cause is refused, and the sink exits.

**Test.** `test_n1567_*` in `tests/devices/test_opcua_sink.py` failed before the fix.
