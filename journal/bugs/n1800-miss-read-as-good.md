# N1800: a PLC read a miss as the next good verdict

**Found by** an independent tester of the fixes, which is a model. After a pause of the sink, it saw the count of a `late` with the next frame's values, and acted on that frame twice: 8 times in 30 pauses.

**Cause.** The fix of N1568 writes values before their count. I had seen that hazard, and held only good results for the PLC.

**Fix.** A cause is held too, if a result follows it.

**Test.** `test_n1800_*` in `tests/devices/test_opcua_sink.py` failed before the fix.
