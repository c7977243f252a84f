# N241: with its camera away, a trial's old grant held a drain for good

An independent tester that is a model found it. It came with the fix of [N167](n167-restart-passes-trial.md). A timed change came while the camera's program was off, and a drain of the old node then never ended.

**Cause.** During a trial the old spec was kept unless its path had failed. Nothing moves such a grant, and the trial waits for the camera.

**Fix.** While the ends are away, an old spec that has to leave its path is let go, in a trial as before one.

**Test.** `WayBack.AnOldSpecHoldsNoDrainWhileTheCameraIsAway` in `agent_test`.

**What is left.** Without a drain the old spec keeps its room until the program returns, so another chain of the same file can be refused for it (N242). That is the cost of N167's fix:
a way back whose room is free for others can end in a revocation. `CameraAway.AChangedChainFreesItsOldRoom` is expected to fail.
