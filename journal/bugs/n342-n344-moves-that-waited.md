# N342, N344: two moves of a graph that waited for ever

**In 0.5.0.** N342 is ended by [checklists](../checklist-facts.md): a stage behind a quiet camera is idle, so no grant waits for it. Test: `ANewStandbyDoesNotWaitForAQuietSpareCamera`. The rest of this page tells of 0.4.0.

**Found by** independent testers that are models. Both came with the trials of a join's inputs ([N311](n308-n311-n312-joins-and-cameras.md) and [N218](n216-n217-n218-trials-of-graphs.md)), and were never released.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| N342 | A graph stayed on a degraded link while a spare camera was quiet, and held both grants. | The sink's agent could not tell that move from a drain, which waits for the camera. | The feed marks a grant that avoids its chain's degraded link. It waits only for stages that were in use. |
| N344 | In an upgrade, the drain of an old node never ended if a model before a join skipped. | An agent of 0.3.0 does not mark a skip, so its results seemed better than the new node's. | Below feature version 3 a skip does not count against a move. |

**Tests.** `DegradedLink.*` and `WayBack.InAnUpgradeADrainDoesNotWaitForResultsWithNoSkip` in `agent_test`.

**Cost.** `Install` has one more field, which older agents ignore. A graph that leaves a degraded link has not tried the model behind a quiet camera, as after a repair.
During an upgrade a drain can go to a copy of a model that only skips, as in release 0.3.0.

**What is left of N342.** A graph with a standby is not called degraded, since its standby takes over. Its new standby still waits for the quiet camera, and the status says `standby_missing`, though all three grants carry frames.
Marking each standby that a chain lacks was written and taken out again before it ran: by the ledger's rule a drain says `standby_missing` too, so N311 would have been back for those chains. It needs a mark in the ledger, which was not tried.
`Escape.IsExpectedToFailToMarkTheStandbyThatLeaves` in `repair_test` shows that the mark is missing. A move that had begun before the link was degraded is not marked either.
