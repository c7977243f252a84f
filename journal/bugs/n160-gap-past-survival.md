# N160: a status stated a gap past its `survival_us`, and lacked nothing

**Found by** the fault test, with `statuses_say_what_is_exposed`.

**How it showed.** A chain with `edge` protection and `survival_us: 60000` got new fallbacks after a repair. It said `gap_us: 70000`, and not `protection_missing`.

**Cause.** A node's fallback also covers the link into it, whose loss is noticed a tick later. `gap_us` counts that link, but only the parts that the protection names were held to the survival time.

**Fix.** Every part that a fallback covers is held to it. The planner does so at once, and the ledger from feature version 3 on.

**Test.** `Protector.KeepsTheWholeGapWithinTheSurvivalTime`.

**Cost.** A `survival_us` that only the node's own gap kept is now refused, with the `best_survival_us` that was always on offer. A stored chain of that kind says `protection_missing` until it has moved.
