# The bugs of frames that stay open

The simulation and the runs with real faults found them. The tests are in `tests/agent/open_frames_test.cpp` and `open_outages_test.cpp`, and each is expected to fail. Someone who had not
written the arguments that some cannot be mended has read them again.

| Bug | Second reading | Test |
|---|---|---|
| K8 | It did not hold: an agent can [hear from its neighbours](bug-k8-k10-k39-hearsay.md). | Mended |
| K9 | It holds [until the first agent on the path has heard](bug-k8-k10-k39-hearsay.md). A retire cannot be refused as too late, as a cancel is. | Yes |
| K10 | It did not hold: an agent can [hear from its neighbours](bug-k8-k10-k39-hearsay.md). | Mended, but for the 0.3 s until it hears. Yes, of those. |
| K11 | It holds for the camera. The count could begin a cycle later, so it is not impossible. Not tried. | Yes, of the cameras' first turns and what the sink hears. The count needs the controller's merging of their reports, which the rig lacks. |
| K13 | It did not hold: an agent can [hear from its neighbours](bug-k8-k10-k39-hearsay.md). | Mended |
| K14 | It holds while the source alone picks the cycle of its change of phase. The ledger could name that cycle, and then it would be wrong only for a source that hears late. Not tried. | Yes |
| K15 | It did not hold: an agent can [hear from its neighbours](bug-k8-k10-k39-hearsay.md). | Mended, but for the 0.3 s until it hears. Yes, of those. |
| K16 | It lasts until the old grant has gone. Only the ends hear that it drains, so a neighbour cannot tell of that. | Yes |
| K17 | It did not hold, and is mended unless the trial changes the period or the sink. See [N165](bug-n165-quiet-sink.md). | Yes |
| K32 | A host that stands still through a frame's slots cannot carry it, and no agent can prevent that. | Yes, with a host that loses 3.7% of its time |
| K38 | It did not hold: the sink [waits for the whole result](bug-n240-n245-n244-results-that-lack.md). | Mended |
| K39 | It did not hold: an agent can [hear from its neighbours](bug-k8-k10-k39-hearsay.md). | Mended, but for the 0.3 s until it hears. Yes, of those. |
| K44 | It holds while results are told in order. A put could be refused for it, which would help nobody. | Yes |
| K47 | A late turn must either be cut, or delay its neighbour, or overlap it. An agent cannot stop a program at work. | Yes |
