# N2940: a late answer's grace delayed the fallback

**Found by** the simulation (seed 99 of `--zones --with protection`), once chains in a change had got that grace too. No release had this fault.

**Cause.** A protected chain turns to its fallback when a turn has failed. A turn of a stage that hangs ended only after its grace, up to a period after its booked end. The next frame had then missed its fallback too, one more than `gap_us` allows.

**Fix.** A call that a fallback stands in for is reported at its booked end, and its answer is still taken during the grace. Not so for an untested stage: its frame may be deadly, and must not reach the other node before that is known.

**Test.** The seed is in the set `simulation.zones`.

**What is left.** A frame that waits behind another chain's overrun is still reported only when it is given up. In `SickCopy.DoesNotKeepANewSpecFromItsFallback` that costs one frame, which is its stated gap.
