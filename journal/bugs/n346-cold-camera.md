# N346: one bad frame of a new camera passed the broken model behind it

**In 0.5.0.** Ended by [checklists](../checklist-facts.md): a camera's failure says nothing for the model behind it. The tests are no longer marked. The rest of this page tells of 0.4.0.

**Found by** an independent tester that is a model. A line gained a camera, a model that fails every frame, and a PLC. The camera's first frame was slow, and `apply` said `running`.

**Cause.** A camera that stays broken must not keep the other sinks from a new spec ([N67](n67-no-sink-gets-a-result.md)). That rule took the first failed frame for proof, and the sink's trial was over.

**Fix.** On trial, a camera excuses a sink only once it has failed on two frames that lie 250 ms apart, and no stage has failed meanwhile. With a long period it is less, so that the news still comes within the trial.

**Tests.** `NewBranch.*` in `agent_test`.

**Cost.** Such a spec runs up to 250 ms, or one period, later. The model behind a camera that fails for longer is still not tried.
By reading, a new camera that fails three frames within that time and then only skips has its spec taken back, as on a line.

**What is left.** `NewBranch.NorDoesABrokenModelPassIfThatLastsLonger` shows the camera that fails for 0.5 s. `NewBranch.NorByTwoBadFramesWithOnlySkipsBetween` shows that two bad frames
0.4 s apart are enough, which a retester that is a model saw by reading. Both are expected to fail.

**What did not work.** A skip was made to start the 250 ms anew. That mends the second case. But a sound spec was then taken back for a new camera that skips between its frames and fails on each
(one frame in 2, 10 or 50), which is N67 again. So it was dropped, and `NewBranch.ATriggeredCameraThatStaysBrokenHoldsUpNoOtherSink` guards that case.

Those runs also showed a case of N67 that does not depend on this fix, and has no test. If a camera of the running spec breaks in that way, at one frame in 10 or 50, a sound change of another branch is taken back.
If its program is absent for those frames instead, the change was not running after 4 s.
