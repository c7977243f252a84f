# N198: the frames on a draining grant were not counted in `gap_us`

**Found by** the simulation as seed 384, which was [taken for a fault of the check](draining-spec-in-the-check.md). An independent tester that is a model then showed it on real processes.

**How it showed.** An unprotected chain got a protected spec, and said `running` with `gap_us: 0`. Its old node died while the last frames were there, and six cycles in a row were lost.

**Cause.** The status counted draining grants only if they were of the present spec, and then only for the parts that they were protected against.

**Fix.** Every draining grant that works counts. A part that the spec's protection names adds the frames that the grant has left to `gap_us`, and any other is `exposed`.

**Test.** `RepairTest.TheGapCountsTheLastFramesOfASpecThatHadNoProtection`.

**Cost.** For about one deadline after such a move, `gap_us` is longer, and the status says `protection_missing` if that passes `survival_us`.
