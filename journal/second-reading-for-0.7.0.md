# A second reading of tests that were changed for 0.7.0

The reader is an independent model that wrote none of the changes from 4665c882 to 979f137f. It read each change to an existing test, a checker, a CI script or the promises, and it built and ran nothing.

## Weaker

| Change | What could have passed | What was done |
|---|---|---|
| `FurtherHost.N2160AnOnlyOneFallsSilentWhenItIsShutOut` waited 0.5 s longer | A host that serves for 0.1 s after a successor may begin | It demands silence from that instant. The other 0.4 s follow from [the lease](device-lease.md). |
| `simulation/marked_frames.cpp` knew a marked parcel by a flag | An unbooked parcel with the reserved DSCP, which is all that a switch sees | The DSCP counts again. |
| The planted bug `long_queue` doubles a total | No planted bug now tries the seeds' check of listed times, which grants of 0.6.0 have. | Nothing. A unit test and a test of `verify` guard that limit, and the seeds must come close to it. |
| Tests of booked slots use a protected chain, whose frames never go early | A lost part of an early frame that names no link, or its headers not fitting their slots | Nothing. The other tests of that kind have an early twin, or concern only booked slots. |

## Rightly different

| Change | Why |
|---|---|
| Promises: a host without a controller also falls silent if it hears no neighbour | One host serves a device, even if that stops a chain. On a line of two servers it can stop a protected one. |
| Promises: one that loses the controllers together with its neighbours goes on | It sees just a loss of the controllers, which must stop nothing. It still breaks "one host, whatever is cut", so N2052 stays a known issue with its marked test. |
| Tests of two releases side by side are deleted | Their code is gone. Those of stored data stay, and one of 0.6.0's passive plant is new. |
| A degraded link comes before a revocation; a report is relayed once; a spare waits for the neighbours' word | Each replacement demands the new rule as exactly as the old. A rival is rejected 0.2 s later, and is not believed meanwhile. |
| The outside checker takes `readmit` as an attached chain's default | That excuses a return, and also demands one. |
| The seeds excuse a new state if its program got other cameras | That is the new rule, and a new check forbids another camera's state. The excuse goes by program, which is exact while seeds give a program one stage with state. |
| Both checkers of ports know levels, totals and two classes | They round less than the product, and use none of its rule's code. Lists keep their own times. A freed segment's allowance is no longer held, since nothing is promised to it. |
| Tests of the last copy admit with spare processes | The old set-up is refused now, which is tested too. The assertions are the same. |
| Property tests have a fixed seed, and five scripts that show a bug by chance leave CI | Nothing may fail by chance. CI no longer sees those scripts' set-up break. |

All other changes are as strict. The outside checker is stricter, since its excuses for 0.2.0 are gone.
The new check of early calls skips frame rates, skewed nodes, stages with two bookings and calls across a step of the clock. The seeds must now reach it.

## Remembered passes

`scripts/passes.py` names a pass by the program's bytes, its arguments, its environment and the installed packages. Such a test runs in an empty folder, and one that knows the checkout's path is never remembered.
A failure, a skip or a sanitizer's report leaves no mark. I found no way to hide a failure that repeats. A race in a test that only computes gets one try for each binary, where it had one for each run.

## Two faults in the product, found by reading

- **A kept old room could overbook the ledger.** Its rest has a rate of zero where nothing fits. That still ended the tighter bound for a port that feeds the next one whole, and so raised levels past their limits. Repairs and promotions there would have failed while the changeover was open. Such a rest no longer counts (`PortLevels.ASegmentWithoutARateMovesNoLevel`).
- **Early work could outlast a put's notice.** It could take 250 ms, and a new grant drops its frames meanwhile, but a put can switch after 100 ms and a period. It now ends within 100 ms. That has no test of its own.

One doubt is left. A rest with only a part of its rate can also end that bound. After an abort, another chain may then fail to return to its old grant, and be repaired instead.
I found no way for replicas to disagree on a verdict of the levels, and no fault in the raising of stored data. I read the planner, the judge and the wire threads only through their tests.
