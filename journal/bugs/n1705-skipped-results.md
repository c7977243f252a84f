# N1705: the PLC never heard of results that a slow sink had left out

**Found by** an independent tester, which is a model. After the second stall of its server, count 47 was frame 45, and count 48 was frame 51.

**Cause.** The sink ignored `skipped`.

**Fix.** It writes one `late` for them, and adds their number to the counter. A write for each would keep a slow sink behind for good.

**Test.** `test_n1705_*` in `tests/devices/test_opcua_sink.py` failed before the fix.
