# N1842: a timed phase was taken for the camera's present one

**Found by.** An independent tester, which is a model. The fix of [N1551](n1551-overlapping-pictures.md) had caused it.

**How it showed.** A chain had a much later phase set for an hour on. A correction of that, and a put of a phase a little later than the running one, were refused as too early.

**Cause.** The planner held a new grant against all of the chain's booked ones, and cannot tell which has the camera.

**Fix.** A migration is held against the grants of its own phase. A new spec has to be in time for at least one of the chain's grants.

**Test.** `HostedCamera.N1842…`. It was seen to fail without the fix.

**Cost.** While a chain has grants of two phases, a put is judged by the earlier, so it can still lose a few frames.
