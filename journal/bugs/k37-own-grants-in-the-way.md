# K37: a chain stayed unprotected on an empty plant

**Found by** the simulation, on 0.3.0. In all three seeds the search found nothing beside the chain's own grants, and its former grants were not free as a whole.

| Seed | What stood in the way | Now |
|---|---|---|
| 40007009 | Its grant held its former fallback's room. Only a chain with a single grant went back to its former one, and this one had fallbacks, one of them too slow. | It goes back all the same. |
| 40009044 | It still had its first grant. Of the two former fallbacks, one collided with a good one that it had got since. | It takes those that are free, if it then lacks nothing. |
| 40015897 | It ran on a promoted fallback, and not even its former grant alone fits beside that one. | It steps aside first, as told below. |

With the mends in a copy of 0.3.0, the first two seeds pass. I did not trace 11003128, which is of an earlier build.

**Tests.** The first two of `FormerPlace` in `repair_test`. `AChainWhoseOwnGrantIsInTheWayOfItsProtectionStepsAside` has the third case.

**Cost.** On its way back a chain gives up the partial protection that it had, until its new fallbacks start: about 0.2 s in that seed. Its status says so.

**The third case.** The chain is planned without its own grant, by its former grants or as a new chain. If that target's grant is not free beside the present one, the chain first moves to any grant that is free beside both.
My first version kept that step off the target's fallbacks too, and found none on two nodes. It only has to leave the target's grant free, since the fallbacks come a move later.
If there is no such step either, every way to the target overlaps the grant that has the frames, and only an interruption helps.
