# N1922: a short cable fault cost the PLC a second (partly open)

**Found by** an independent tester, which is a model. A cable that was out for 0.18 s stopped the counter for 1.35 s about one time in four.

**Cause.** The sink takes a lost write back by ending its connection. The first packet of the next one was lost too, and Linux repeats that only after a second.

**Fix.** While a connection has no answer, the sink begins it anew every 100 ms. A lone sink still takes writes back, since it cannot know that it is alone.

**Cost.** A server that is more than 100 ms away, there and back, cannot be reached again without a restart of the sink.

**Test.** `test_n1922_*` in `tests/devices/test_opcua_order.py` failed before the fix. In the tester's script the counter now stands for at most 0.53 s.

**Still open.** The script makes a fault every 12 results, and the PLC still misses 17 to 35 verdicts in 15 faults, where it missed 49 to 75, and none before writes were taken back. The first three faults cost nothing. But each leaves the sink about 0.3 s behind, and with a whole hold after each count it makes up only 20 ms a period. A shorter hold would bring N1884 back. `tests/known/finds/adapters/repeated_cable_faults_add_up.py` shows it.
