# N1754: a put beside a timed change of the sink lost the state

Mended. Found by an independent tester, which is a model. The fix of [N1552](n1552-another-cameras-state.md) had caused it, and no release had it.

**Symptom.** A timed change had a new detector and another sink. That detector was put early, with the present sink, and the tracker's state began anew.

**Cause.** The timed spec's tracker was the best match. It had another sink, so the stage got a new identity.

**Fix.** If the best match has another sink, a clear match with the same sink in another of the chain's specs counts.

**Test.** `StateNaming.N1754*`.
