# Three places took a waiting spec for the one that runs

**Found by** an independent tester that is a model, by reading. Each was then shown in a unit test, and none on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A chain of priority 9 lost the last room to one of 5, while a spec of priority 0 loaded behind it. | Repairs and the reserve went by the newest spec. | They go by the spec that has the frames. | `WaitingMove.TheLastRoomGoesByThePriorityOfTheSpecThatHasTheFrames` |
| When the new spec was moved for its protection, the healthy grant of the old one was marked to be replaced too. | The mark went on all grants but a timed change's. | It spares the earlier spec's. | `WaitingMove.ProtectingTheNewSpecDoesNotMoveTheOneThatHasTheFrames` |
| A spec that was put while a repair loaded got no hand-over, so both could release one instance in shared slots. | Only a grant that released at the time of the put called for one. | An earlier spec does, whatever its grants are doing. | `Programs.ASpecThatIsPutDuringARepairTakesOverAtOneInstant` |
