# N2100: a put that waits for room took its chain out of a timed change

**Found by** an independent tester, which is a model.

**How it showed.** A timed change kept a chain as it was. That was revoked, got another spec by a put with `may_wait`, and was readmitted. At the time the change said `committed`, and the chain had the wrong spec.

**Cause.** Such a put made only a retired chain join, on the belief that a put needs its room at once. A timed spec can wait for room too.

**Fix.** It joins like any other put.

**Test.** `Rehearsed.N2100…` in `tests/changes/outcomes_test.cpp`.
