# N1891, partly open: an old count reached the PLC after its successor's

**Found by** an independent tester, which is a model. The old host's cable went out just as it sent a count. TCP delivered that a second later, the counter went from 39 to 31, and the PLC acted twice on one verdict.

**Cause.** TCP sends a lost request again, whatever has happened since.

**Fix.** The sink resets its connection if a write is not acknowledged in 120 ms, which is before TCP's first repeat. It then connects anew, and reads the counter before it tries again.

**Test.** `test_n1891_a_lost_*` and `test_n1891_nor_*` in `tests/devices/test_opcua_order.py` failed before the fix.

**Cost.** A lost write costs a new connection, which can take long on a real PLC with encryption.

**Not chosen.** A timeout just below the 0.7 s of a repair would miss a drain, which hands over in 0.1 s.

**Open.** The tester's script has a relay, which acknowledges the count and then repeats it itself. No client can take that back, and OPC UA has no conditional write. With the cut moved to the sink's own connection, the script showed the bug before the fix, and not after.
The manual now tells the PLC to act only on a count that goes up. `tests/known/finds/connectors/gateway_delivers_an_old_count.py` is expected to fail.
