# N164: the camera's turn was with the wrong grant

**Found by** an independent tester that is a model, and by the simulation. [N62's fix](n62-stale-result.md) brought it in. Of 3,000 new seeds 11 broke a rule, where 0.3.0
had 9 in 24,000, and nine of those lost an attached chain's cycles.

A camera has one turn in a cycle, so while a chain has grants of two phases only one of them brings a fresh picture. Three cases chose the wrong one.

| How it showed | Cause | Fix |
|---|---|---|
| A drain's new grant had an earlier phase and a broken model, and the healthy chain lost cycles (seeds 934 and 1209). | The new grant started after the old one's turn in that cycle, saw no turn to leave, and kept the turns for good. | A turn that has been taken counts like one that is to come. |
| A chain that had left a sick program lost four more cycles when a change was put (seed 599). | The trial told the new grant to stop before the old one's drain ended, and the one that stops later had the turn. | A grant that drains yields to one that does not. |
| A chain was `running` and got no good result for 0.6 s (seed 50002209). | Its old node died during a move. The ledger holds such a grant until the verdict, and only a repair took the turn from it. | Any unprotected chain's new grant takes the turn once it runs. |

**Tests.** In `RealMoves` of `agent_test`: `ABrokenGrantWithAnEarlierPhaseCostsTheOldOneNothing`, which had tried one instant of the cycle and now tries ten,
`ADrainingGrantDoesNotGetTheTurnBackWhenItsSuccessorIsToldToStop` and `AGrantThatRunsHasTheTurnsThoughTheOldPathFellSilentDuringTheMove`.
`AResultIsJudgedFromTheReleaseOfItsPicture…` had used the third case to get stale results. It now gets them while the new grant installs, and asserts the same.

## Protected chains

In a protected chain's move the old grant is also held for a good reason: its fallbacks and its standby work only in the old phase. The agent could not tell that from a grant that is
held only for its verdict. So a silent or torn grant kept the turn, and a healthy new one brought stale pictures (seeds 50004212, 60008185 and 60010169).

The ledger knows the paths, so from feature version 3 it says so. A phase whose grants run, and deliver less than those of another, gets `yields_turn` (`ledger/turns.h`). That holds
for the old phase and for the new. The three seeds pass.

**Tests.** `TurnsInAMove` in `repair_test`, and `AProtectedChainsTurnsGoToTheGrantThatDoesNotYieldThem` in `agent_test`, which replaces the test that was expected to fail.

**Cost.** One more field in a holding. The turn passes only once the failure is in the ledger, so results are late for those 50 ms or so.

## The simulation's check took each grant to stand in for the other

That held on 0.3.0 only because stale results counted as good. Now a frame is lost if the path fails that it was taken for, though a grant of another phase is held too (seeds 301, 1416 and 1456).
No agent can prevent that, and no promise covers it, since the chain's own path has failed.

The check is looser in two places, both only for an attached chain with a draining grant of another phase. The old grant stands in for the new one for two periods, as on 0.3.0, and not
through the half second that has been added since. The new one stands in for an old one that has failed from 160 ms after that was told to stop, where it had been 160 ms after its own start.
A chain whose two paths are healthy may still lose nothing. A second reader accepted the first change. The second had at first distrusted the new grant beside a healthy old one too, and was narrowed on that reader's word.

## The campaigns

| Build | Seeds | Violations |
|---|---|---|
| 0.3.0 | 24,000 from 40000001 | 9 |
| 5fa21cb1, before these fixes | 3,000 from 50000001 | 11 |
| 872c4ab1, after them | 3,000 from 50003001 | 1 |

The one is seed 50004212, of a chain with a standby. [Later campaigns](../campaigns-of-the-last-round.md) have their own page.

Four seeds of the middle build were of other kinds, and are not mended. Later changes have shifted them, so they no longer fail.

| Seed | What happened |
|---|---|
| 1760 | After a restart of all controllers plant time went back by 1.7 s, which is what is left of [N64](n64-plant-time-goes-back.md). A link between an agent that had stepped and one that had not was called down. |
| 2066 | A link was degraded after four outages of its node, and a chain whose only other place lay behind it was revoked. |
| 50001384 | As in [K69](k67-k69-k70-traced-seeds.md), agents that had yet to find a controller again were called unreachable, and a chain that had yet to start was displaced. |
| 50002828 | A sink's agent was cut off before it heard of a duty, and then killed. The cycles in between were never counted. |
