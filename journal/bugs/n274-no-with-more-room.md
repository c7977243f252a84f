# N274: a chain was revoked beside free room

**Found by** the simulation's new check of each revocation (`--readmissions`, seed 22 of 5e09dba5).

**Cause.** A chain on its last chance is drafted with the room of all repairs that it may take back, so that one search settles a "no". But the search is a heuristic.
Here it found no place with that room, and one without. The search for the revocation's reason did find it, and the chain was revoked with no reason.

**Fix.** If that search finds a place, the chain gets it. That costs no search where the answer stays "no".

**Test.** `simulation.readmissions`, whose check fails on that seed without the fix. `LastTry` in `repair_test` has a plant of four chains on which the search does that, from random trials. It depends on the chains' ids, and says so if the search changes.

**What is left.** With more than 16 chains on their last chance, the reasons are sought after the revocations, so there is no second search. I did not find out why the search fails.
And a revocation stands if room opens while it is planned, from 1.5 s after the failure on. `LastTry.AlsoAmongManyChains` and `OpenRepairs.AChainGetsRoomThatOpensLate…` are expected to fail.

**What it cost.** Four rounds of prints. I first suspected a worker that lagged behind the ledger.

**In 0.5.0** a chain that finds no place with others' room is drafted once more without it, however many there are. The other part is now a stated limit, since any last plan can be overtaken by a retire.
Its cut-off has moved from 1.5 s to 1.6 s, the last moment that leaves a repair its 0.4 s. So a chain that has waited for a doubt until 1.5 s is still planned again. Both tests pass.
