# N2600: a chain without grants kept a stale claim to room

**It showed** in `PowerCycle` seed 21: a ledger that was loaded from a snapshot turned down a readmission that the running one made. So who got scarce room depended on when the leader had last loaded its ledger. Followers take the leader's effects, so their tables stayed equal.

**Cause.** Who waits for room is an index, which a loaded ledger works out afresh. No room is kept for a displaced chain whose source or sinks are silent. The running ledger weighed a chain again after a verdict on its grants' parts, on the part that displaced it, or on a witness. A chain whose lost grants had been freed was on no part, so it stayed "cut off" after its devices were back, and a lower priority could take its room. The other way round, it held room though its devices had failed.

**Wrong guess.** The levels of a loaded ledger had just begun to be settled only once. But both ledgers booked the grant. The bug was older, and new timing had uncovered it.

**Fix.** A verdict on a device weighs all displaced chains again, as one on a witness does (`ledger/failures/distant_stakes.h`). The leader and the followers now share that rule.

**Test.** `Stakes.FollowTheEndsOfAChainThatHasNoGrantLeft` in `tests/ledger/stakes_test.cpp`.
