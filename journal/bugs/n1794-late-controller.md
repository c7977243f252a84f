# N1794: after a restore and `recover`, a late controller never joined

**Found by** an independent tester, which is a model.

**How it showed.** A backup was restored over machines that had been set up anew, and `recover` started two of three. The third said that the others "belong to another cluster".

**Cause.** The restored member forgot at its first election which clusters it replaces. That election needs every member, except after `recover`.

**Fix.** It keeps the list while it runs, and after `recover` also in its file `founding`.

**Tests.** `NewHistory.N1794…` in `replica_test`, and `test_ways_back.test_n1794…`.

**What is left.** Only that member has the list. If its disk is lost first, the late one must be emptied.
