# N1740: retired chains took a revision every millisecond

**Found by.** The simulation, during a review.

**How it showed.** In seed 172000175, with `--controllers 5 --passive --states --with attached` on 6eda2839, two retired chains never came to rest.

**Cause.** Each revision of a retired chain asked its silent former host to confirm, also the revision that took that host's confirmation.

**Fix.** Only the revision that retires asks.

**Test.** `Evidence.N1740…`. It was seen to fail without the fix.
