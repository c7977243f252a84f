# N1613: crashing frames were given the last copy, because nobody used it yet

**Found by** an independent tester, which is a model.

**It showed** with four chains on the first of a model's two copies. One camera's frames killed both, and all four chains were revoked.

**Cause.** A suspect was kept from the last copy only if another chain had a grant there. The others' grants were still on the dead copy.

**Fix.** It is also kept from it if any chain that is under no suspicion calls the program, and may run on that node.

**Test.** `OneBarsTheLastCopyThatTheChainsOfTheDeadOneAreAboutToNeed` in `tests/health/deaths_test.cpp`.

**Cost.** If one of two copies is killed with a frame in hand, that frame's unprotected chain is now revoked even if the other copy was idle, unless the process is back within 0.9 s. If all the program's chains were in the batch in hand, none has the better claim, and all get the last copy.
