# N1598: a PLC's certificate from an authority was refused

**Found by** an independent tester, which is a model. `--trust` had that very certificate.

**Cause.** open62541 also wanted the issuer.

**Fix.** The sink compares the certificate itself, as for N1565.

**Test.** `test_n1598_*` in `tests/devices/test_opcua_sink.py` failed before the fix.

**The tester's script** starts the sink without an agent, and waits for its writes. Since [N1945](n1945-spare-without-an-agent-counts-losses.md) such a sink rightly writes nothing, so the script and its control both fail. The test gives the sink one word first.
