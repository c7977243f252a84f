# N1577: the only sink took itself for a spare

**Found by** an independent tester, which is a model. The PLC's counter began anew during a silence, and the sink never wrote `lost` again.

**Cause.** Any change of the counter counted as another copy's work.

**Fix.** Only a count that has gone on does. After any other change the sink leaves out one write, so a narrow counter that wraps to zero still makes no false `lost`.

**Test.** `test_n1577_*` in `tests/devices/test_opcua_sink.py` failed before the fix.
