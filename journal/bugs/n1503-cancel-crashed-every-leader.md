# N1503: a cancel after a repair crashed every leader

**Found by.** An independent tester, which is a model.

**How it showed.** An open changeover took the protection off a chain with a hosted camera. The chain was repaired, and the changeover was cancelled. Each leader then died of SIGSEGV, again after each restart.

**Cause.** The repair was planned for the unprotected spec, so its grant did not list the camera's host as unavoidable. With the old spec back, the planner sought a spare for that host. `Detours::spares_for` searched for the host's job, found none, and read past the end.

**Fix.** A node with no job has no spares, and a node that no hop leads to has no neighbours. The chain then moves to grants that are planned for its protection. The fix of N1534 also removes the trigger, since such a changeover no longer edits the running version.

**Test.** `WayBack.N1503…` crashed without the fix. `test_crashing_leaders.py` opens a directory that release 0.5.0 wrote in this state. With that release it gets no answer to a read.
