# N2140: with `readmit`, one camera's frames killed a shared model after every restart

**Found by** an independent tester, which is a model.

**It showed** with one copy of a model under a supervisor, and two chains with `readmit`. The model died 20 times in 30 s, and the sound chain got 20 of 300 results.

**Cause.** Each death revoked both chains. The last copy was kept only for chains that were not over, so the suspect was readmitted beside the other. Each readmission is a new generation, so the agent took every death for a first.

**Fix.** A chain that awaits readmission after [such a death](n2147-dead-line-keeps-the-last-copy.md) needs the copy too (`health/judge_deaths.cpp`). The suspect may go back after one death, and not after the second.

**Test.** `TheOnlyCopyIsKeptForAChainThatAwaitsReadmission` in `tests/health/deaths_test.cpp`.

**Cost.** The suspect stays revoked while the other chain needs the only copy, as it already did beside one that runs.
