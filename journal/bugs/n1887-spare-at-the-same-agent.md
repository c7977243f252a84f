# N1887: a spare sink at the same agent told of false losses

**Found by** an independent tester, which is a model. The PLC got 7 counts with `lost` between two frames that followed each other.

**Cause.** The sink took the agent's refusal for a missing agent.

**Fix.** A copy that is turned away for another process writes nothing. A refusal has only a text, so the sink looks for a word in it, and the test uses a real agent.

**Test.** `test_n1887_*` in `tests/devices/test_opcua_sink.py` failed before the fix.
