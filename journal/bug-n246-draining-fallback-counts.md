# N246: a chain with no frames counts a draining fallback as protection

**Found by** the simulation, in seed 70000263 at 1bed1fa7. It is **open**, since it came after the last change of the ledger for this release.

**How it showed.** A chain's camera program was away, and a drain replaced its fallback. Just then an edit was made, and the audit found that the chain would not survive its edge node, though
its status did not say `protection_missing`.

**Likely cause.** For a chain that is not in service, `add_exposure` counts every fallback that works, so that it can say what the chain is going to have. That includes one that drains. The audit
leaves that one out, and I take the new fallback to be too slow for `survival_us`, which the trace does not show. The status would then be right again once the old fallback is freed, a deadline later.

**A fix** would count a draining fallback for no chain, from feature version 3.

**Test.** `IsExpectedToFailToLeaveOutADrainingFallbackWhileNoFramesFlow` in `repair_test` shows that such a fallback is counted.
