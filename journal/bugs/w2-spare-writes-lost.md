# W2: a starting spare sink wrote false `lost` verdicts

**Found by** an independent tester, which is a model. Beside a healthy chain with a period of 2 s, the PLC got 17 of them.

**Cause.** Until its first result a copy knows no period, and it took 100 ms for a silence.

**Fix.** A copy that has an agent writes nothing before its first word.

**Test.** `test_w2_*` in `tests/devices/test_opcua_sink.py` failed before the fix. `test_each_period_is_one_write_*` no longer expects the `lost` of the start.

**Left.** A spare that has no agent either still writes `lost` until it sees the counter move, as the only sink would.
