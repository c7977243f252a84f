# N1704: a drain gave two verdicts the same count

**Found by** an independent tester, which is a model. The PLC's sink passed from a slow server to a fast one, so two results reached two hosts together. The PLC never acted on one.

**Cause.** Both copies read the counter before either had written it. OPC UA has no conditional write.

**Fix.** A copy that takes over times one request, waits for four more and 10 ms, and reads the counter again. The former copy needs three.

**Test.** `test_n1704_*` in `tests/devices/test_opcua_sink.py` failed before the fix.

**Cost and limit.** The first result on a new host is that much later. In the tester's scene, with 30 ms for a request, a period of 100 ms and eight drains, 103 of 131 cycles were on time on a busy machine. A former copy that stalls in the middle of its write is not excluded; that needs a lock in the PLC.
