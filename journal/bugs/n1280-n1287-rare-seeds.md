# N1280 to N1287: more rare seeds

The seeds up to 141000875 repeat on 08ddaa71, and 143000050 on aca36971. Each test was seen to fail without its fix.
Seeds from 141000001 need `--with full_plant protection graphs readmit changeover cancel link_silent --without attached`, and 143000050 needs `--passive --with protection graphs`.

| Bug | Seed | Effect and cause | The rule now | Test |
|---|---|---|---|---|
| N1280 | 130005641 | A protected graph got about two repairs in a millisecond, without end. Its former place held two unrelated grants. The ledger preferred the one that no fallback protected, so the graph was sent there again. | A former place is one grant with its twins. No graph is offered a place that lacks more ends than its best grant. Any chain that works and gets the same grants a third time rests for 10 s. | `HasNoGrantThatTheChainWasOnlyMovingTo`, `AChainWhoseRepairsGoRoundInACircle…`. The rule about ends has no test of its own. |
| N1281 | 130002091, 140003260 | A new chain was corrected during its trial, and the cycles before the correction ran counted as lost. | The correction aborts the add, so it is an add too, and is due once it runs. Its PLC still has that gap, as after a cancel and a put. | `ANewChainThatIsCorrectedOnTrial…` |
| N1282 | 140000566 | A grant fell silent before it had run, and its fallback kept the camera's turns. Two frames were lost when both were freed. | Such a phase yields its turn to one that delivers. | `AGrantThatFallsSilentBeforeItRuns…` |
| N1283 | 140001695 | `exposed` left out the parts of an old spec that had the frames but had yet to say `running`. A cancel took the chain back there, and it was revoked. | The old spec counts whenever a grant of it delivers. | `AStatusNamesWhatWouldStopAnOldSpec…` |
| N1284 | 141000691 | **Six of eight agents refused every table for the rest of the run.** A graph sent one picture to a node by two links. The way around one of them only rewired a stage, so the fallback had no hop of its own. Agents take no such grant, and hang up. | A hop is the twin's only if it has the same inputs there. The proof refuses a fallback with no hop of its own. | `RewiredFallback.*` |
| N1285 | 141000875 | A graph regained an end during an open edit, on a grant that suited only the edit. The abort took that grant away. | Every move during an open edit is planned for both specs, as drains were. | `WhatItRegainsDuringAnEdit…` |
| N1286 | 143000050 | A fallback and its twin sent different segments through one pacer. The fallback had got its pacers before it was put off to shorten its gap. | It gets them last. | `AFallbackThatIsPutOff…` |
| N1287 | 140002445 | A camera was off for 30 ms during a drain, so the ledger let the old grant go. The sink's agent had lost the controllers, which no verdict said yet, so the new grant could not start. | It was mended later, with [N1531](n1531-plc-restart-ended-drain.md). | `ADrainWhileTheCameraIsOff…` |

**Why the seed of N1280 seemed to hang.** No loop was endless within a step. An agent keeps removed grants for a moment, and compares all of a chain's grants in pairs at each install.
With hundreds of them the run crawled, long before its limit of 1,000 revisions. It now fails at the 21st repair in a second.

**What N1284 leaves.** An agent still drops its connection for one grant that it cannot accept. So any further gap between the proof and the agents' check would have the same reach. [That has been mended since](n1284-one-bad-grant.md).
