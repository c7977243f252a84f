# N31: `rate_hz` with `min_inputs` wrote a ledger that breaks the contract

**Found by** an independent tester (a model).

**How it showed.** A join of 64 slots was listed with runs of 65, 65 and 64, and the referee refused the ledger.

**Cause.** A status listed the leap slot that falls into a run, though such a stage must have a run of just its length.

**Fix.** `format/listed_grants.cpp` leaves it out. It stays booked. Files that 0.3.0 wrote are still read.

**Test.** `Listing.AJoinThatStartsOnTimeHasARunOfJustItsLength`.

**Cost.** The `verify` of 0.3.0 does not read such a status.
