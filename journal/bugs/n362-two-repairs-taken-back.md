# N362: a chain that loses two repairs at once counts its two seconds from the later failure

**Found by** the simulation: seed 77461, `--with timed_change changeover`.

**How it shows.** A node died, and a chain was repaired and ran again. 0.7 s after the first failure a link of its new path died, and it got a second repair. A higher priority then took both places in one round.
The chain's two seconds now ran from the second failure, so it may be repaired or revoked that much later than the check allows.

**Cause,** from the trace and by reading. Each repair that is taken back sets the chain's displacement to the failure that it repaired (`without_repair`), also if the chain has an earlier one.

**No fix was tried.** Only the seed shows it; it has no test of its own.

**Fix, in 0.5.0.** A loser gives up all its repairs in one revision, and keeps the earliest of its failures. The test is `Order.AChainThatLosesTwoRepairsCountsItsTwoSecondsFromTheFirstFailure`.
