# N1597: the sink's session ended between slow periods

**Found by** an independent tester, which is a model. With a period of 12 s it exited at its second result.

**Cause.** It asks for a session that ends after 10 s without a request.

**Fix.** It reads the counter when a third of that time has passed without one.

**Test.** `test_n1597_*` in `tests/devices/test_opcua_sink.py` failed before the fix.
