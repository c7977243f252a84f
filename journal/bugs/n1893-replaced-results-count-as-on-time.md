# N1893: results that the PLC never got counted as on time

**Found by** an independent tester, which is a model, by reading. A model whose results had the wrong length looked healthy.

**Cause.** The OPC UA sink wrote `failed` for a result of the wrong length, but gave the agent its usual answer.

**Fix.** For a result that it replaces or leaves out, it answers as a sink that has taken it late.

**Test.** `test_n1893_*` in `tests/devices/test_opcua_sink.py` failed before the fix.

**Cost.** None. But the agent counts a cycle at its deadline, so a result that turns `late` after that still counts as on time. The manual says that the deadline ends at the sink.
