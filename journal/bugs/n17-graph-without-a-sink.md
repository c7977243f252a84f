# N17: a graph was admitted with no proof for a sink that its grants left out

**Found by** an independent tester (a model).

**How it showed.** While a sink's cable was down, an edit gave that sink an impossible deadline, and it never came back. A put with a grant that says `without` was admitted too.

**Cause.** The proof skips such sinks, and only one of the four ways to a grant looked at `without`.

**Fix.** The one check demands every end. Only an edit that asks for nothing more than before, such as another priority or a later deadline, keeps grants that lack something.

**Tests.** `Edits.OfASinkThatIsAwayNeedAProof`, `SuppliedGrants.MayLeaveOutNoSink`.

**Cost.** A stricter spec is refused until the end is back.
