# N1783: a copy on a dead or drained node counted among those that are left

**Found by** an independent tester, which is a model.

**It showed** with three copies of a model, one on a drained node. A recipe that crashed the model was given both others, and its abort found none to go back to.

**Cause.** Both rules that keep a last copy counted processes, and did not ask whether a repair could use them.

**Fix.** A copy is left only if its node, and one of its links with the node at the far end, take grants (`takes_repairs` in `ledger/deadly_trial.h`). The chains that it is kept for must also be allowed to run there.
The judge reads the verdicts on parts that go into the same entry, so no repair comes between the two.

**Tests.** `ACopyThatTakesNoChainIsNotAmongThoseThatAreLeft` and `NorIsOneOnWhichNoOtherChainMayRun` in `tests/health/deaths_test.cpp`, and `IsKeptForTheOldSpecThoughADrainedNodeHasAnother` in `tests/simulation/last_copy_test.cpp`.

**Cost.** What is left of [U5](u5-kill-looks-like-a-crash.md) also hits a model of which all copies but two are out of use. A copy that is only full still counts as left.
