# N1922: a short cable fault cost the PLC a second

**Found by** an independent tester, which is a model. A cable that was out for 0.18 s stopped the counter for 1.35 s about one time in four.

**Cause.** The sink takes a lost write back by ending its connection. The first packet of the next one was lost too, and Linux repeats that only after a second.

**Fix.** While a connection has no answer, the sink begins it anew every 100 ms.

**Cost.** A server that is more than 100 ms away, there and back, cannot be reached again without a restart of the sink.

**Test.** `test_n1922_*` in `tests/devices/test_opcua_order.py` failed before the fix. In the tester's script the counter now stands for at most 0.53 s.

**The rest.** With a fault every 12 results, the PLC still missed 17 to 35 verdicts in 15 faults, and none before writes were taken back. Each new connection left the sink about 0.3 s behind, and it makes up only 20 ms a period. A shorter hold would bring N1884 back.
So while a result's [lease](../sink-leases.md) lasts, the sink leaves the first repeat to TCP, and connects anew only after 0.3 s. `test_n1922_a_write_is_left_to_tcp_while_its_lease_lasts` failed before that.
That was not enough: the PLC still missed 18 to 27, since the sink looked for another copy after each slow request. It now leaves that look out while its lease lasts, and the tester's script misses none in three runs.
