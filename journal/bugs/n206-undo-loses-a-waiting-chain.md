# N206: an undo lost a revoked chain that was waiting to be readmitted

**Found by** an independent tester that is a model. The undo exited 0 and left the chain retired, so it did not return with its node. 0.3.0 has it too.

**Cause.** The undo took each chain that was not in force for absent.

**Fix.** The undo file puts such a chain's old spec. It may well have no place yet, and must not keep the others from going back, so it is marked `apart` and sent after them.
If it is refused, the command says so and exits 3, and the same file puts it back later.

**Test.** `test_a_chain_that_waited_to_be_readmitted_is_put_back_once_it_has_a_place` in `tests/e2e/test_foresight.py`.

**What is left.** The chain does not come back by itself, since no request can make a chain revoked.
That would take a new kind of put, and was not tried. `tests/known/test_open_commands.py` shows it.
