# N1646: any neighbour could stop a chain by hearsay

**Found by** an independent tester, which is a model.

**How it showed.** While no controller ran, an agent said that a grant which never passed it was removed, and that camera got no more turns.

**Cause.** An answer was not tied to the link that it came by, and its ledger could be of any time.

**Fix.** An answer counts only over one of the grant's own links, and not from a ledger that lies over 0.1 s ahead.

**Test.** `HearsayOfARemoval.*` failed before.

**Cost.** None.
