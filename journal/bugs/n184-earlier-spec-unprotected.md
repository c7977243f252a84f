# N184: a chain was not protected again while its move waited

**Found by** an independent tester that is a model, in the retest of [N34](n34-old-spec-not-repaired.md).

**How it showed.** A protected chain was moved to a program that loads for 30 s, and the old spec lost a node. It was repaired, but stayed unprotected beside an idle node.

**Cause.** N34's fix gave the earlier spec a need for a path, and none for protection or a standby.

**Fix.** While a slow move waits and needs nothing itself, the earlier spec gets fallbacks or a standby beside its grant.

**Test.** `WaitingMove.TheSpecThatHasTheFramesIsProtectedAgain`.

**What is left.** The earlier spec is not moved for its protection. `WaitingMove.N184TheSpecThatHasTheFramesIsMovedForItsStandby` shows that. It no longer waits while another spec of its chain lacks something (`NorDoTheProtectionsOfItsTwoSpecs`).

**Ended in 0.5.0.** Every version is protected by the same code, so the one that has the frames is moved for its standby too. The test passes.
