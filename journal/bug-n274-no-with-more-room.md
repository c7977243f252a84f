# N274: a chain was revoked beside free room

**Found by** the simulation's new check of each revocation (`--readmissions`, seed 22 of 5e09dba5).

**Cause.** A chain on its last chance is drafted with the room of all repairs that it may take back, so that one search settles a "no". But the search is a heuristic.
Here it found no place with that room, and one without. The search for the revocation's reason did find it, and the chain was revoked with no reason.

**Fix.** If that search finds a place, the chain gets it. That costs no search where the answer stays "no".

**Test.** `simulation.readmissions`, whose check fails on that seed without the fix. Any change of a core can shift the seed, and there is no unit test: I found no small plant on which the search does that.

**What is left.** With more than 16 chains on their last chance, the reasons are sought after the revocations, so there is no second search. I did not find out why the search fails.

**What it cost.** Four rounds of prints. I first suspected a worker that lagged behind the ledger.
