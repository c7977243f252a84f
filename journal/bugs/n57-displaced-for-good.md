# N57: in a blackout a chain stayed displaced, and never said unheard

**Found by** an independent tester that is a model.

**How it showed.** One agent died 150 ms before all the others. Its node stayed `suspect` for good.

**Cause.** A link with no witness left keeps its verdict, and a node was never better than its best link. So it could not become `unheard`.

**Fix.** `unheard` outranks a doubt about the node's links that is not final.

**Test.** `Verdicts.ANodeThatDiesJustBeforeTheWholePlantIsUnheardLikeTheRest`.

**If most of the plant is still heard,** and the witnesses of a suspect link only lose the controllers, nobody can tell how the doubt ends. Letting the link fail with age
would revoke chains on the word of an alarm that may be over, and letting the doubt lapse would call a dead chain `running`. So a chain that finds no other place keeps its grant, stays
`displaced`, and says `unheard` once the witnesses' lease is over. `Repairs.AChainWhoseSuspectLinkHasLostItsWitnessesSaysThatItIsUnheard` holds that. Witnesses that have died are [N212](n212-link-between-two-deaths.md).

**In 0.5.0** such witnesses [tell their neighbours](../../docs/internals/failures.md#relayed-reports) how the silence ends, so the chain runs or is revoked in time. The marked test fed the repairs with verdicts by hand,
so it could not show that. Three tests with real agents in `tests/e2e/test_relayed_reports.py` replace it.

**Cost.** A few small records on each link, for 2 s after a silence that no controller has heard of.
