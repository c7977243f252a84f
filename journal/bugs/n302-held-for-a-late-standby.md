# N302: a standby's slow link made the healthy grant's results late

**Found by** an independent tester that is a model. It came with the fix of [N245 and K38](n240-n245-n244-results-that-lack.md), and was never released.

**How it showed.** A graph's standby came after the deadline, and a spare camera skipped. The other grant's results were on time, and reached the PLC as `late`.

**Cause.** They lacked an input, and so waited for the standby, whose last *good* result had been whole. The wait went by the age of its last message, and so lasted until the deadline.

**Fix.** A grant whose last frame has failed or come late holds no result back. And a result keeps at least a quarter of the time that it had to spare.

**Test.** `SparedInputsWithWaits.NoResultWaitsForAStandbyWhoseOwnComeLate` in `agent_test`.

**Limit.** A fallback whose results come in that last quarter is not waited for, so the sink gets those that lack the input until the graph has moved.
