# N1627: a dead spare cable was hidden, and `what-if` counted on it

**Found by** an independent tester, which is a model.

**It showed** with a hosted PLC that had two cables. One was cut, and `status` said "Healthy". `what-if` said that the chain would survive the loss of the other, and it was revoked.

**Cause.** Such a cable is known only as a bad way. A rehearsal's copy of the ledger lacked those, and no report listed them.

**Fix.** The copy has them. A bad way needs attention, unless one of its parts is named already.

**Tests.** `AreClosedInAForecastToo` in `tests/repair/bad_ways_test.cpp`, and `NamesASilentWayUnlessOneOfItsPartsIsAtFault` in `tests/api/summaries_test.cpp`.

**Cost.** `attention` has the new subject `way`. `history` still says nothing of a way.
