# N1994: a status counted a fallback that had just been replaced

**Found by** the simulation's new audit of the whole ledger, in mixed seeds 386 and 597.

**How it showed.** A drain replaced a chain's fallback by one that was too slow for its `survival_us`. For 55 to 75 ms the status kept the old `gap_us` and did not say `protection_missing`. The audit behind `verify` failed that ledger.

**Cause.** A revision works out the status first, and then lets the replaced fallback drain. It worked the status out again only if a grant had gone altogether. [N246](n246-draining-fallback-counts.md) had mended the case of a chain with no frames.

**Fix.** It does so too when a fallback begins to drain and its grant stays.

**Test.** `TracedSeed.N1994…` failed without the fix.
