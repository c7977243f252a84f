# N181 and N170: what the fixes of N65 and N62 cost a move

**In 0.5.0.** N181 is ended by [checklists](../checklist-facts.md): a migration on a stopped line finishes, and names what is untested. The rest of this page tells of 0.4.0.

An independent tester that is a model found both.

**N181 (open).** `make_room` is refused while a chain that has to move has a camera that skips, and that chain moves once the camera sends. No frame has tried its new
node, so moving it at once could hand it to a broken model, which was N65. That is the worse bug, so the fix stays. `OpenFrames.AChainWhoseCameraSkipsCanBeMovedToMakeRoom`
shows the move that waits, and is expected to fail. A move that leaves each stage on its node has nothing to try, and no longer waits (`Skips.AMoveThatLeavesEachStageOnItsNodeNeedsNoFrame`).

**N170.** After a repair to a later phase, a graph with several cameras was `running` while its results were `late`, until the old path's verdict. Its cameras cannot pass their turns to
the new phase at one instance, so they kept the earlier one while that grant was held. In 0.3.0 those stale results were told as good.

They now pass them once a displaced chain's repair runs and the ledger has told the old grant to yield, since that has no frame to lose. `TwoCameras.AGraphThatIsRepairedToALaterPhaseIsOnTimeOnceItRuns`
shows it. A graph whose old grant still serves some sink keeps the old phase until that grant drains.
