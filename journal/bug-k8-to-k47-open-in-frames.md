# The bugs of frames that stay open

The simulation and the runs with real faults found them. The tests are in `tests/agent/open_frames_test.cpp`, and each is expected to fail. Someone who had not
written the arguments that some cannot be mended has read them again.

| Bug | Second reading | Test |
|---|---|---|
| K8 | It holds. A timed change must be made with no controller, and a cancel's last message can be lost, so the source cannot tell the two apart. The sink hears a cause for each frame. | Yes |
| K9 | It is K8 with a retire, and lasts as long as the news takes. A retire cannot be refused as too late, as a cancel is. | Yes |
| K10 | What is left of it is K8 too: the camera cannot be told to stop. | Yes |
| K11 | It holds for the camera. The count could begin a cycle later, so it is not impossible. Not tried. | No: it needs the controller's merging of the cameras' reports, which the rig lacks. |
| K13 | The sink's agent knows of the grant, but not of the instant, and no path reaches it. It could tell of the frames afterwards. Not tried. | Yes |
| K14 | It holds while the source alone picks the cycle of its change of phase. The ledger could name that cycle, and then it would be wrong only for a source that hears late. Not tried. | Yes |
| K15 | It holds, if a sink is to hear once in a period and no period is to go without a frame. | Yes |
| K16 | As K15. | Yes |
| K17 | It did not hold, and is mended unless the trial changes the period or the sink. See [N165](bug-n165-quiet-sink.md). | Yes |
| K19 | Two sick nodes look like bad frames until a third is tried, which could be done at once. Not tried. | Not marked: `SickPrograms.FramesThatWereBlamedForTwoSickNodesGetAnotherTry` shows it. |
| K38 | It needs a mark on partial results, which the fix of N84 has brought, and a sink that waits for a whole one. Not built. | Yes |
| K39 | It holds in full, as K8. Telling the instant along the grant's own links would leave only broken paths. | Yes |
| K44 | It holds while results are told in order. A put could be refused for it, which would help nobody. | Yes |
| K47 | A late turn must either be cut, or delay its neighbour, or overlap it. An agent cannot stop a program at work. | Yes |
