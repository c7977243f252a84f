# A second reading of the tests for late frames and triggers

The reader is an independent model that wrote none of the product's changes from db65b6a0 to d8a785cd. It read each change to an existing test, rig, checker, open seed or promise.
It built nothing, so it judged the C++ tests by reading alone.

## Weaker, and mended

| Change | What could have passed | What was done |
|---|---|---|
| `require_tried` excused a triggered chain that had no part during its trial | A broken model, committed after 3 s with its old room freed. That breaks the tenth promise. The reason given was that a trial must not wait for the gap, but the requirement says that of a *repair*. | The trial stays open until a part has tested it, and the excuse is gone. |
| Failures counted as huge from 65 chains on, and in every seed of `--large-failures` | A revocation beside room that had just opened (W8), where the promise allows it only above 512 | The limit is 512 again, and a third of the seeds have the excuse, as before. |
| Seed 270 was listed as open (N2440) | Cycles lost in a change | The bug is mended, and the seed is off the list. |

## Weaker, and still so

| Change | What could pass |
|---|---|
| **Promises:** above 512 displaced chains, one is revoked after 1.5 s, or after 1.75 s with no search, even if there is room | The two seconds are now kept at the price of such chains, a few of high priority among them (N2540). Before, such a failure took too long instead. |
| The test of large failures no longer demands the same revocations with any number of threads | Two runs, and `what-if`, can differ. Only the number revoked from each priority up is held, within 2% of all, and on workers that take turns. One test with real threads checks that their places fit together. |
| `BookedTimes` no longer counts a call that is over 50 µs late as made at its booked start | Such a call is in no check of the lanes if its input came before its booking's end. The new rule, that a punctual frame ends by its booking, is stricter where it applies. It skips a job whose input crossed no link, such as a first stage on its camera's host, and the 250 ms after trouble on a node. |
| `Breakdowns::explains` accepts any verdict on a part that was added during the run | A false verdict on an added device or its cable |
| `SharedProcess.RareOverrunsWithholdNothing` wants 97% of results | One withheld frame in each round, and any in the four periods after an overrun |
| `RealJitter.TheProfilesAreAddedOnlyOnRequest` counts saved frames | Misses beside those |
| `test_measure_host` lost its stalled machine | A timing that a stall spoils (N2482) |
| The test of two classes on bridges allows small packets from before its loop | Unbooked ones while the agents start. That was N2410, which now has its fix and a test of its own. |

## Rightly different

| Change | Why |
|---|---|
| K32's deadline is 7 ms, and was 5 | The stall and the job take 5.1 ms, so nothing could meet 5. The stalls and the 99.9% are the same. Nobody has shown that the old code fails at 7 ms, so the tests of `LateFrames` are the evidence for the mend. |
| A sink's longest silence may be two periods and 0.5 ms | A late frame may now take a period more, so its loss cannot be told sooner. No promise names this time, and the deadline still bounds it. |
| Tests of misses delay their frames for longer | The old delays are now saved, which new cases demand. The misses are held as exactly as before. |
| Three tests of repairs in rounds are deleted | They tested planning ahead and the order of rounds, which are gone. Priorities are held against a strict solve, and by the seeds' contests. |
| The checker knows `aborted` answers (N2411) | The API documents them. Such a put must take effect once, be in the history, and be followed by a status with the same reason. That status could be a later put's, and the checker's own tests have no such case. |
| Python tests run with `HOLLOWMERE_OVERBOOK=100` | Admission would otherwise depend on the machine's load. So no test with real processes admits a chain by a real timing. |
| Promises: a triggered chain's sink hears of each part, and of no period | That is the feature. The cases without a word are in [its page](../docs/triggers.md#stages-and-sinks), and are a known issue (N2560). |

All other changes are as strict. The health rig, the checker of agents' loads and the rules for results' times are stricter.

## New tests that could fail by chance

The new tests of triggers, groups, saved frames, `measure-host` and Getting started ran while some or all of their processes were paused for 0.1 to 0.3 s, about once a second.

| Test | Failed | Mend |
|---|---|---|
| The GigE source's bursts | 1 of 11 | It waits for two exact bursts. Tags must have no gap unless the camera was started anew, and need not begin at 1. |
| The OPC UA sink's tags | 2 of 11 | It waits for two exact bursts, and holds every write's counter, tag and value. |
| `test_triggers` | None | It waits for its sink to attach, and the C source repeats its part without a picture. |
| `test_misses` | None | The slow answer is 30 ms past the longest grace, where it was on the edge. It waits for the metric. |

After that, 48 of 48 such runs passed. The reader wrote these mends, and nobody else has checked them.

The first failure also showed a gap in the product. After a stall of over 0.1 s the GigE source lets go of its camera, and a picture that is taken just then gets no word. The manual now says so.
