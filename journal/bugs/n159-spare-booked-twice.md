# N159: full protection booked its spare twice, and was falsely `impossible`

**Found by** an independent tester that is a model, on 0.3.0.

**How it showed.** Two switches with an edge node each, and a stage of 6 ms in a period of 10 ms. The chain was refused on the empty plant, though the referee
passes a ledger that holds it.

**Cause.** The edge node and its switch each got a fallback. Both cover the cable between them, so that cable's draw on the spare was their sum.

**Fix.** If a further fallback does not fit, the planner tries one in the place of it and of all that share a covered part with it.

**Test.** `Protection.OneFallbackServesForAnEdgeNodeAndItsOnlySwitchWhereTwoDoNotFit`.

**What is left.** Where two fit, both are still booked, which takes more of the spare than one would.
