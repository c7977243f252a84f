# N1894: two copies wrote the same counts in step

**Found by** a load test of the fix of N1882, with a loss or a pause in each of 32 drains. With 15 ms for a request, the PLC got the counts 12, 12, 13, 13, 14, 14, and acted on frames 15, 16, 14 and 18.

**Cause.** The old host's sink woke just as its successor began. Both read the same count and wrote the next, so neither ever saw the other.

**Fix.** [A successor claims before it writes](../who-writes-to-the-plc.md).

**What failed.** A longer wait for a still counter helps against a copy that is behind, but one that has stalled is still too. The first claim missed two stalls: in the look itself, and in the answer to a count.

**Test.** `test_n1894_*` in `tests/devices/test_opcua_order.py` failed before the fix. In the load test, four runs of five had doubled counts before, and none of six after.

**Cost and limit.** The first result on a new host waits for about 80 ms and 15 requests. If its deadline or a slow server leaves no time for that, there is no claim. The former copy then gives way because its [lease](../sink-leases.md) has ended. That was a marked test, whose stand-in for the agent now gives leases.
With 30 ms for a request and a period of 100 ms, twelve plain drains now gave the PLC 307 of 385 results, in order. Before, it got 356 of 366, with doubled counts and in the wrong order. Up to 25 ms it gets all.
