# K72 to K78: faults that were seen once

**All stay open, and none has a marked test.** Most numbers stand for several sightings. Each number has at least one that was never traced, and old seeds no longer give the same runs.
So no code can be named as its cause and shown to be gone. [Random tries](../campaigns-of-the-last-round.md#tries-to-repeat-k72-to-k78) did not repeat them.

Five sightings have a script in `tests/simulation/seen_once_test.cpp`, which plays what the record says of the trigger. All pass, and none has been seen to fail on old code.
That shows that the plain case is sound. The real trigger may have had more to it.

| Bug | What was seen | What is known today |
|---|---|---|
| K72 | [A graph on a fallback](../outside-check-4.md#what-broke) did not list one of its links as `exposed`. | A script fails each hop of a graph in turn. But `add_exposure` lists a fallback's links as it did at 5db0b94, so that shows no mend. |
| K73 | [A sink skipped a period](../outside-check-4.md#what-broke) after a spec was taken back. | d319cde1 mended a fault of that kind: `ASinkMissesNoPeriodWhenTheGrantsOfAFailedTrialGo`. Whether it was this one is not known. |
| | A readmitted graph's first frame was never told. | A script. |
| | A bad spec was never taken back when its graph lost a sink. | A script. |
| | An agent's quick restart cost 3 or 4 cycles, more than `gap_us`. | fd3f974e mended a fault of that kind: `ANeighbourThatRestartsAtOnceCostsNoMoreThanOneThatStaysAway`. The same doubt holds. |
| | [A graph lost two frames](../repeated-real-faults.md#faults-of-the-product) after it left its fallback. [Four frames got no cause](../outside-check-3.md#what-broke) after a timed switch. | No script. |
| K74 | [Three seeds](../every-frame.md#the-last-campaign) at 802461f: 2004710, 2004795 and 2005068. | No trigger is known. |
| K75 | [A sink lost two cycles](../long-campaigns.md#what-is-left) at a retire while its source was cut off. | A script. |
| | A frame was refused its slots at a handover after a pause of all controllers. | A script. |
| | So were a fallback's frames after a link failed one way. Seed 8004319 lost one cycle. | No script. |
| K76 | [Seeds with graphs](../graph-faults.md) at 4535d24: 1283 stayed on a failed path, and 1376 lost two cycles. Others had a jump of plant time, too low a count, and a graph without its sink beside room. | No trigger is known. |
| K77 | [False alarms](../outside-check-4.md#false-alarms-that-no-stall-explains) of real processes. | The tunnels or the test's relay may really have been silent. Simulated time cannot tell. |
| K78 | [Plant time stepped by -100 ms](../roll-call.md#again-on-separate-machines) after a restart. | Mended on a guess, which `PlantClock.AFewWhoseHeartbeatsAllWaitedEquallyLongDoNotSetItBack` plays. |
| | [A chain stayed on a degraded link](../failover-trials.md). [Two protected chains lost a cycle](../outside-check.md) at a `gap_us` of 0. [Real agents stood still](../two-seconds.md#reproducing-it) at a controller's restart. | No trigger is known. |
