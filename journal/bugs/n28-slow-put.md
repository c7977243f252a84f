# N28: one small put blocked a controller's admissions

**Found by** an independent tester (a model).

**How it showed.** A protected chain with a frame in nearly every slot, on a plant of 20,000 slots, was planned for 15 s, long after its own 503. Other puts waited.

**Cause.** A fallback is tried at each start that the deadline allows, here about a thousand, and each trial booked and released 20,000 draws. Nothing counted that work, and no search looked whether its request had gone.

**Fix.** Failed trial bookings are counted. Past a bound, a way is tried only at its latest and its earliest start. A request that has been answered or given up allows no further search.
The reserve erases a fallback's draws in one pass.

**Tests.** `Work.OfAFallbackThatDoesNotFitDoesNotGrowWithItsStarts`, `Work.StopsWhenItsRequestHasGone`.

**Wrong guess.** That the quadratic erasing was the cause. Without it the tester's script passed, but `schedule` still took 12 s for the put. With the bound it takes 0.1 s.

**Cost.** Past the bound, a fallback may get an earlier start, and so a longer gap, than it could have. Its `gap_us` says so.
