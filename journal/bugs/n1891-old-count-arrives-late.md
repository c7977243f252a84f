# N1891, partly open: an old count reached the PLC after its successor's

**Found by** an independent tester, which is a model. The old host's cable went out just as it sent a count. TCP delivered that a second later, the counter went from 39 to 31, and the PLC acted twice on one verdict.

**Cause.** TCP sends a lost request again, whatever has happened since.

**Fix.** The sink resets its connection if a write is not acknowledged in 120 ms, which is before TCP's first repeat. It then connects anew, and reads the counter before it tries again.

**Test.** `test_n1891_a_lost_*` and `test_n1891_nor_*` in `tests/devices/test_opcua_order.py` failed before the fix.

**Cost.** A lost write costs a new connection, which can take long on a real PLC with encryption.

**Not chosen.** A timeout just below the 0.7 s of a repair would miss a drain, which hands over in 0.1 s.

**A gateway.** The tester's script has a relay, which acknowledges the count and then repeats it itself. No client can take that back, and OPC UA has no conditional write. But a server refuses a write whose session has ended, which is a lease that the server itself enforces.
So the sink asks for a session that ends after 0.5 s without a request, and makes one at least every 0.22 s. A repair from a host that is cut off begins later than that. This also stops a write in the middle of which the sink has stalled. The script passes, and `test_n1891_nor_a_count_that_a_gateway_*` failed before.

That costs up to six reads a second, and a new session after a stall or a fault of over 0.3 s. A server that cannot open a session in 0.5 s is asked for one of 10 s.

**Open.** A server may grant a longer session than it is asked for. And a drain can hand over within 0.5 s of a write that is held up, if the deadline is that short. Nothing that a client sends can make the server refuse that write, so the manual still tells the PLC to act only on a count that goes up. `test_n1891_nor_one_that_is_held_for_less_than_a_session` is expected to fail.

**With a long session no fix is possible.** The old host may die just after the gateway has taken its write. The server then accepts that write for as long as the session lasts, only the dead process could close that session, and the successor has to write within two seconds.

**In a drain** the next host could wait for a session's length whenever the former sink has not answered its last word. The agent cannot tell a held write from a slow program, so that would make good results late beside any slow sink, and it would help only with a server that grants 0.5 s. It was not built.
