# N181 and N170: what the fixes of N65 and N62 cost a move (open)

An independent tester that is a model found both.

**N181.** `make_room` is refused while a chain that has to move has a camera that skips, and that chain moves once the camera sends. No frame has tried its new
node, so moving it at once could hand it to a broken model, which was N65. That is the worse bug, so the fix stays. `OpenFrames.AChainWhoseCameraSkipsCanBeMovedToMakeRoom`
shows the move that waits, and is expected to fail. A move that leaves each stage on its node has nothing to try, and no longer waits (`Skips.AMoveThatLeavesEachStageOnItsNodeNeedsNoFrame`).

**N170.** After a repair to a later phase, a graph with several cameras is `running` while its results are `late`, until the old path's verdict. Its cameras cannot pass their turns to
the new phase at one instance, so they keep the earlier one while that grant is held. In 0.3.0 those stale results were told as good. `OpenFrames.AGraphThatIsRepairedToALaterPhaseIsOnTimeOnceItRuns` is expected to fail.
