# U4: requests took the room of a chain whose repair was then taken back

**Found by** the simulation.

**It showed** in seed 160004213. Three puts were admitted while a chain's repair was loading. A graph then took that repair, and the chain was revoked.

**Cause.** A chain held up requests only until it had a repair that ran or loaded, though the final solve may take that back.

**Fix.** While any displaced chain has no place, the chains with flagged repairs hold up competing requests too (`ledger/contention.h`).

**Test.** `StakeOfARepair.LastsWhileAnotherChainMayTakeItBack` in `tests/ledger/stakes_test.cpp`.

**Cost.** More requests wait for up to a second, in a failure that leaves some chain without a place.
