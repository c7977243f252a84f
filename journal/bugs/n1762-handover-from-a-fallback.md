# N1762: a handover from a fallback lost its last results

**Found by** the simulation, once in 120 drills with passive switches and attached chains.

**How it showed.** A chain that ran on its fallback was protected again through the PLC's other host. The old host called three results lost that were still on their way.

**Cause.** The old host's stint ended when the grant's last result was due. The fallback that carried the frames was two periods later.

**Fix.** `last_result_us` in `ledger/stints.cpp` goes by the fallback while that carries.

**Test.** `LastsUntilItsLastResultHasCome` in `tests/simulation/stints_test.cpp`. The seed, `--seed 114 --controllers 3 --drills --passive --with attached`, passes too.

**Cost.** The new host's first results wait that much longer, within their deadline.
