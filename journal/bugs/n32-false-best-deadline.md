# N32: an offered `best_deadline_us` was then refused

**Found by** an independent tester (a model).

**How it showed.** A protected chain with batch times was offered 8,500 us, and refused with that on the same empty plant.

**Cause.** An offer is confirmed by a search that looks for no offer. The request's own search does, and came upon another first grant, which could not be protected.

**Fix.** Before a protected chain is refused, it is also planned in the way that offers are confirmed.

**Test.** `Offer.OfADeadlineIsAdmitted`.

**Cost.** One more plan for each such refusal.
