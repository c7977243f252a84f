# N2360: a source stops early if an abort's way back is not before the chain's next switch

**Open.** The simulation found it, in a seed that CI does not run: `--seed 5197 --runs 1 --controllers 5 --mix --with attached`.

**How it shows.** A simulated chain of 10 ms had a timed change for 2.88 s, and an armed put for 2.90 s. The timed one was cancelled at 2.79 s. The source's last frame was that of 2.797 s, and the eight cycles until 2.88 s counted as lost. The counts are true.

**Cause.** The cancel came too late to be sure of the sources, so `withdraw` in `ledger/candidate.cpp` made the old version begin again at 2.90 s. The put ends it at just that time, so its term is empty.
`ordered_term` in `agent/source_order.cpp` gives `kNoTerm` for that, and `move_end` then stops a grant that has begun at once. But its frames are due until the end that it had.

**What to try.** A grant that has begun, does not drain and gets an empty term could keep the earlier of its two ends. That has not been built. By reading, real cameras take the same path.
