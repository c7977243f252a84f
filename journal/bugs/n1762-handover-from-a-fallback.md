# N1762: a handover from a fallback loses its last results

**Open.**

**Found by** the simulation, once in 120 drills with passive switches and attached chains.

**How it showed.** A chain that ran on its fallback was protected again through the PLC's other host. The old host called three results lost that were still on their way.

**Cause,** suspected. `last_result_us` in `ledger/stints.cpp` looks at no fallback, whose runs may end later than its twin's. No fix has been tried.

**Test.** None yet. The seed was `--seed 114 --controllers 3 --drills --passive --with attached`.
