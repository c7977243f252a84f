# N30: `impossible` was said of chains that fit

**Found by** an independent tester (a model).

**How it showed.** A join, a chain with a standby and one with `survival_us` were `impossible`, and were admitted with a stricter spec or on the empty plant.

**Cause.** The searches for several grants or branches are heuristics, and their failure was taken for a proof.

**Fix.** `planner/impossibility.cpp` has the reasons that hold: a path has no place by itself, the stages need more lanes than their nodes have, or there is no grant without some part that
the chain must be able to lose. Every other failure on the empty plant is `search_gave_up`, with the same details and offers.

**Tests.** `Impossible.*`, and `RandomRequests.LeaveEveryChainWithAProof`.

**What did not work.** At first a link that a standby could avoid counted as such a part. Random requests showed four chains in 6,000 runs that were admitted with that link shared. So it counts only for a chain without stages.

**Cost.** Some chains that really cannot fit, as for their `survival_us`, now get `search_gave_up`. A refusal of a graph or a protected chain takes a few more searches.
