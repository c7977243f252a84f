# N331: a fallback that was too slow only for the link was never replaced

**Found by** the simulation: seed 91001021, in which a chain was not protected again on an empty plant.

**Cause.** Since [N160](n160-gap-past-survival.md), the link into a node is held to the survival time too. But a repair gave up a fallback only if it was too slow for the node itself.
So one that had been made while room was short stayed, and held the very room that a better one needed.

**Fix.** From feature version 3, a repair may give up a fallback that is too slow for any part that it covers.

**Test.** `AFallbackThatIsTooSlowOnlyForTheLinkIsReplaced` in `repair_test`. The seed passes.

**What failed.** The first test passed without the fix, since a third edge node had room for another fallback.
