# N1576: the sink wrote a late result as good

**Found by** an independent tester, which is a model. The PLC's server stalled for 1.5 s, and then got a result with cause 0, 1.2 s after its deadline.

**Cause.** The sink judged a result only when it took it from the agent.

**Fix.** It looks at the clock just before it moves the counter, and writes `late` instead.

**Test.** `test_n1576_*` in `tests/devices/test_opcua_sink.py` failed before the fix.

**The allowance.** The manual lets the writing follow the deadline, and results often arrive close to it. So the sink allows a period for that, and 100 ms at most. No client can take back the counter's own request once it is sent.
