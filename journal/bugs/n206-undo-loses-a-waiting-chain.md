# N206: an undo lost a revoked chain that was waiting to be readmitted

**Found by** an independent tester that is a model. The undo exited 0 and left the chain retired, so it did not return with its node. 0.3.0 has it too.

**Cause.** The undo took each chain that was not in force for absent.

**Fix.** The undo file puts such a chain's old spec. It may well have no place yet, and must not keep the others from going back, so it is marked `apart` and sent after them.
If it is refused, the command says so and exits 3, and the same file puts it back later.

**Test.** `test_a_chain_that_waited_to_be_readmitted_is_put_back_once_it_has_a_place` in `tests/e2e/test_foresight.py`.

**The rest, in 0.5.0.** The chain did not come back by itself, since no request could make a chain revoked. A put may now say `may_wait`. If it finds no place and its chain is
not in force, the ledger leaves the chain `revoked` with that refusal, and readmission does the rest. A chain that runs with another spec by then keeps it: to stop a working line for a spec
without a place would be a worse undo. The test is `test_a_chain_that_waited_to_be_readmitted_waits_again` in `tests/e2e/test_asked_for.py`.
