# N1888: a longer period made the sink invent losses

**Found by** an independent tester, which is a model. A new spec went from 50 ms to 2 s and lost no frame. The PLC got 4 counts with `lost`.

**Cause.** The sink measured silence by the old period. It learns the new one only from a result.

**Fix.** An agent tells of every miss, so silence moves the counter only while the sink has no agent. With one, the sink still replaces the old verdict by zeros and `lost`.

**Test.** `test_n1888_*` in `tests/devices/test_opcua_order.py` failed before the fix.

**Cost.** When a chain ends or the agent hangs, the counter now stands still, where it went on with `lost`. The manual has always told the PLC to stop the line then. To count those too, the agent would have to tell the sink when the next result is due.
