# N1659: pruning today's files ended a timed add, and left its timed retire

**Found by** an independent tester, which is a model. At the time, the line had no chain.

**Cause.** A chain that only waits for its time was pruned like any other that the files do not name.

**Fix.** Such a chain is pruned only if nothing else of its timed change is left to come.

**Test.** `test_n1659_*` in `tests/e2e/test_pruning.py` failed before the fix.

**Not chosen.** To pass over every waiting chain would keep today's files from taking the room of a timed add that stands alone, which users rely on.
