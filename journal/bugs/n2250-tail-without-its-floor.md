# N2250: the proof's exponential tail had no floor

**Mended.** `Proof.EqualsBruteForceAndItsBreakdownAddsUp` failed with `RC_PARAMS=seed=7500435243651764794`, over a difference of 1e-300.

It looked like rounding, which a wider tolerance would have hidden. But an exponential profile's tail never falls below 1e-300, so that an unbounded delay cannot pass for
a hard bound. With independent jitter, the proof fades all departures in one pass, and that pass knew no floor. So a chain with more than 150 times its p99 to spare got a
bound below the floor, or of exactly 0. The outside checker has the floor. No verdict differed for a `max_miss` that anybody would write.

A departure now leaves the fading sum when it reaches the floor, which keeps the single pass.
`Proof.N2250AnUnboundedDelayNeverPassesForAHardBound` failed before. The property now passes with that seed, and on 90,000 cases of three others.
