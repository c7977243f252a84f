# N1070 to N1085: causes that fresh seeds showed

All were found by [the campaigns](../rare-seeds.md#the-campaigns-after-7a814142) of the seeded simulation, with an agent on every switch. The seeds repeat only on the commits of their campaigns.
Each test was seen to fail without its fix.

## Mended

| Bug | Seeds | Effect | Cause, and the rule now | Test |
|---|---|---|---|---|
| N1070 | 110006821 | A chain was revoked for the repairs of chains that come after it (N621). | After an absence of the controllers, a repair with a final verdict got no flag, and the chain's last try came one round later. A repair that is made after its two seconds is now flagged. | `Order.ARepairThatIsMadeAfterItsTwoSeconds…` |
| N1071 | 607 | A chain was revoked for a request (N621). | A link's free bytes were counted as a fluid, though a chain needs the same slot in each of its periods. A link that is more than half full is now scarce, as the manual said already. | `ALinkThatIsMoreThanHalfFull…` |
| N1072 | 110006935 | A retired graph's camera went on, and no status named it. | The repair had left it out, so it was in no grant. An unheard camera that the graph is without is now named. | `ARetireNamesAnUnheardCamera…` |
| N1073 | 110030867 | A change said `aborted` while its camera went on. | The new spec had lost its grant. Unheard sources were named only for the committed version, and now are for each. | `AnAbortWaitsForTheUnheardCamera…` |
| N1074 | 110003667 | A chain said `running` with nothing unconfirmed, and lost every cycle. | Its turn had passed to another phase, and its camera was cut off. That is now an order to confirm. The cycles are still lost. | `TurnsInAMove.ACameraMustConfirm…` |
| N1075 | `--haste` 111001908 | `gap_us` said 0, and nearly a second was lost. | A spec on trial counted a standby that was still loading. | `ASpecOnTrialIsNotProtected…` |
| N1076 | 110006975, 110007646 | Plant time jumped by three years. | A controller first saved its wall clock's lead after 10 s. Until then a restart went by one leader's wall clock. It now saves it at once. | `Controllers.EachSavesHowItsWallClock…` |
| N1077 | 110005155 | A healthy chain lost cycles until a controller was back. | A neighbour told the camera of a new fallback's instant, but nobody of its twin's. That ended the old spec. Such hearsay now waits for the twin's. | `ACameraDoesNotStopFor…` |
| N1078 | 110007464 | Two cameras sent after an abort, and the sink never heard of one's frames. | A grant that joined the old spec did not take over its pause. | `AGrantThatJoinsAfterAnAbort…` |
| N1079 | 110021027 | An aborted spec lost its last cycles. | A changeover that took the chain's room stopped it at once. It now stops at the way back. | `AnAbortedSpecKeepsItsLastFrames…` |
| N1080 | 110000358, 110001268, 110001986, 110006173 | A healthy chain was displaced, or an overload did not end. | An agent that was behind went on getting 500 pulses a second on each link. An end that is not heard now gets one in a tick. | `ShortGap.AnEndThatIsNotHeard…` |
| N1081 | 110003977 | The audit called a true status wrong. | It judged a waiting graph by the ends of the old spec. | `AWaitingGraphIsAudited…` |
| N1082 | 110000153 | A late result was listed as a former camera's overrun. | The sink's own record now explains a miss before any other copy's. | `RealMisses.ASinkThatHadAResult…` |
| N1083 | `--states --with attached` 64 | A result was counted for the cycle before its own, which had none. | It came over a repair of an earlier phase, and was counted by that release. | That seed, which CI runs |

N1080 helps the simulated agent, which reads all that waits before it sends. A real one sends its pulses between its reads, so its neighbours slow down only while it stalls.

## Mended later

Both were traced with prints, and [mended later](../whose-reserve.md). This is what was known before.

| Bug | Seeds | What is known |
|---|---|---|
| N1084 | 110008510, 110043318 | A grant is freed at once while a frame of it has slots, and another takes those. A real frame had spent all of its slots when they began, so the new grant's first frame overfilled the link, and a third chain lost a frame. In the second seed, the arbiter counted both the freed fallback and the new grant for a slot that had passed, so a fallback that carried lost a frame. Keeping the newcomer off such slots would cost repairs up to a period. That was not built. |
| N1085 | 110040894 | A program failed its frames, and a chain's fallback around that node carried it. A graph's fallback that still used the node claimed the same link, and ranked first. Both fitted until `rebalance` booked a grant there. The chain then lost every cycle for at least 0.4 s. |
