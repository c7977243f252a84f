# N1708: a drain to a slower server made up a `lost`

**Found by** an independent tester, which is a model. The PLC got it between two good frames that followed each other.

**Cause.** The former copy counted its three periods of silence from its last result, though the next had until its deadline.

**Fix.** Silence counts from the last result's deadline.

**Test.** `test_n1708_*` in `tests/devices/test_opcua_sink.py` failed before the fix.

**Cost.** The first `lost` after the death of an agent comes later, by the slack of that last result.
