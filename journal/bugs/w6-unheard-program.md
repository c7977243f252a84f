# W6: a chain stayed displaced while the agent of its lost program was not heard

**Found by** the simulation. It was first written into the promises as a limit, which an independent reader, a model, pointed out.

**Cause.** A program's absence aged only by its agent's heartbeats. If those stopped within 0.9 s, no final verdict came.

**Fix.** Once that node is `unreachable`, the absence ages by plant time (`judge_unheard_losses`), and the chain is repaired or revoked as usual. If the node is `unheard`, the controllers may be the island, and the chain says so.

**A suspect link whose two agents both lose the controllers** was listed as the rest of this bug. A script tried all 16 ways in which the other four agents of a ring can lose them too. The chain was revoked in time in 15, since reports are relayed.
It said `unheard` only when no agent at all was heard, which is what promise 6 asks. `AChainIsRevokedInTimeThoughBothEnds…` keeps the hardest of the 15. Plants with passive switches were not tried so.

**Test.** `AChainIsRevokedInTimeIfNobodyCanTellWhetherItsProgramIsBack` in `tests/simulation/room_test.cpp` replaces a test that also accepted `unheard`, and failed before the fix.

**Cost.** If the program is back at once and its agent stays cut off, the chain can be revoked though it runs.
