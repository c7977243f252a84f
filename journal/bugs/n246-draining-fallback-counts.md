# N246: a chain with no frames counted a draining fallback as protection

**Found by** the simulation, in seed 70000263 at 1bed1fa7.

**How it showed.** A chain's camera program was away, and a drain replaced its fallback. Just then an edit was made, and the audit found that the chain would not survive its edge node, though
its status did not say `protection_missing`.

**Likely cause.** For a chain that is not in service, `add_exposure` counts every fallback that works, so that it can say what the chain is going to have. That includes one that drains. The audit
leaves that one out, and I take the new fallback to be too slow for `survival_us`, which the trace does not show. The status would then be right again once the old fallback is freed, a deadline later.

**Fix.** From feature version 3 a draining fallback counts for no chain. The seed belongs to that older build, and was not run again.

**Test.** `FormerPlace.LeavesOutADrainingFallbackWhileNoFramesFlow`.
