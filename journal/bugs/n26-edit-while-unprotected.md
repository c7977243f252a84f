# N26: an impossible `survival_us` was admitted while a chain lacked protection

**Found by** an independent tester (a model).

**How it showed.** With the spare down, an edit to `survival_us: 0` got 200, and the chain was never protected again.

**Cause.** The edit compared only how many parts were missing before and after.

**Fix.** An edit that asks for more than before must pass the one check, as a new chain does.

**Test.** `Edits.OfASurvivalTimeNeedAProof`.

**Cost.** While a chain lacks its protection or its standby, a stricter spec is planned as a move, and may be refused.
