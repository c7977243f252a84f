# The bugs of frames that stay open

**In 0.5.0.** K14 and K16 are ended by [orders](../orders.md), and K17 by duties that follow the frames. K9, K10, K15 and K39 are stated limits. In K11's scene each frame is now told, and no miss is counted. [N1353](n1353-frames-after-a-revocation.md) says what is left of K11. The rest of this page tells of 0.4.0.

The simulation and the runs with real faults found them. The tests are in `tests/agent/open_frames_test.cpp` and `open_outages_test.cpp`, and each is expected to fail. Someone who had not
written the arguments that some cannot be mended has read them again.

| Bug | Second reading | Test |
|---|---|---|
| K8 | It did not hold: an agent can [hear from its neighbours](k8-k10-k39-hearsay.md). | Mended |
| K9 | It holds [until the first agent on the path has heard](k8-k10-k39-hearsay.md). A retire cannot be refused as too late, as a cancel is. | Yes |
| K10 | It did not hold: an agent can [hear from its neighbours](k8-k10-k39-hearsay.md). | Mended, but for the 0.3 s until it hears. Yes, of those. |
| K11 | It holds for the camera. The count could begin a cycle later, so it is not impossible. Not tried. | Yes, of the cameras' first turns and what the sink hears. The count needs the controller's merging of their reports, which the rig lacks. |
| K13 | It did not hold: an agent can [hear from its neighbours](k8-k10-k39-hearsay.md). | Mended |
| K14 | It holds while the source alone picks the cycle of its change of phase. One fix was tried, as told below. The ledger could name that cycle, which was not tried. | Yes |
| K15 | It did not hold: an agent can [hear from its neighbours](k8-k10-k39-hearsay.md). | Mended, but for the 0.3 s until it hears. Yes, of those. |
| K16 | It lasts until the old grant has gone. Only the ends hear that it drains, so a neighbour cannot tell of that. | Yes |
| K17 | It did not hold, and is mended unless the trial changes the period or the sink. See [N165](n165-quiet-sink.md). | Yes |
| K32 | A host that stands still through a frame's slots cannot carry it, and no agent can prevent that. | Yes, with a host that loses 3.7% of its time |
| K38 | It did not hold: the sink [waits for the whole result](n240-n245-n244-results-that-lack.md). | Mended |
| K39 | It did not hold: an agent can [hear from its neighbours](k8-k10-k39-hearsay.md). | Mended, but for the 0.3 s until it hears. Yes, of those. |
| K44 | It holds while results are told in order. A put could be refused for it, which would help nobody. | Yes |
| K47 | A late turn must either be cut, or delay its neighbour, or overlap it. An agent cannot stop a program at work. | Yes |

## K32 and K47 in 0.5.0

**K47 is mended where the next turn has time to spare.** It waits while a late turn is still within its booked time (`carrier/lanes.h`, `tests/agent/lanes_test.cpp`). It spends at most half of its own
slack on that, since it needs the rest for its own jitter, and on a host with spare cores the overlap would have done no harm. It never waits for an overrun.
The marked test has a plant that declares no jitter, so its grants have no slack, and it still fails. The only other choice there is to drop the late turn. Every turn starts some
microseconds late, so on a full lane that would drop them all.

**K32 is not mended.** Both marked tests have a deadline with room, which their grants do not use. So a system could do better, by giving a late frame time that nobody has booked.
That needs each agent to know its lanes' and links' free slots, and a sink that waits beyond the last booked arrival. Neither was built.

## What was tried

Each was built and run in the agents' rig, and none was kept.

**K14.** The sink took the new phase from one cycle after it heard that the old grant drains. With a second of frames lost just then, the wrong names went from 98 to none. But with the camera's agent cut off
too they went from none to 98, and one fault can do both. With no frame, a sink cannot tell which phase its camera has.

**K16** has the same obstacle, a camera that has not heard. Its neighbours would have to tell it that the grant drains, which they are not told themselves. That changes the feed and a record between agents, and was not built.

**K17.** A trial with another period was counted as it went, by that period. That mends the marked test. But when a trial of 3 s with half the period was taken back, the sink's count fell by 288 cycles, since they are
then the old spec's. The controllers never lower a count, so they would have kept those for good. The ledger would have to give such a trial a duty of its own, which was not built.
