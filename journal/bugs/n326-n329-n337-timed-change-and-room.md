# N326, N328, N329, N337: four more ways for a lower priority to keep a timed change's room

**Found by** an independent tester that is a model, in a test of [N255](n255-timed-change-loses-its-room.md)'s fix. In each, a part died under a timed put of priority 9, a lower priority got the only other room,
and priority 9 was revoked at its switch.

| Bug | Cause | Fix |
|---|---|---|
| N326 | Any timed change of the other chain counted as leaving that room, also an edit. | A put does not, if each stage needs as much of the same nodes, and it has no place elsewhere. |
| N326 | A graph with several sinks was spared, since the claimant's present spec ran. | A timed change has the right of a chain that is out. |
| N328 | It was planned with its fallbacks, and the command named only the victims of its first grant. | It takes others' room for one path, and looks for the rest afterwards. |
| N329 | After two seconds, or for a drain, it queued by its present spec. | It always queues by its timed spec. |
| N337 | Its two seconds ran while the controllers stood still. | They begin at most 0.4 s before the ledger noted the hindrance. |

**Tests.** `ButThatOfOneWhichItOnlyEdits`, `AndThatOfAGraphWhoseSinksHaveAllStopped`, `WaitsForRoomByThePriorityOfItsTimedSpec` and `AlsoWhenTheControllersHearOfItLate` of `LostReservation`,
and `WiderLoss.AProtectedTimedChangeTakesOneRepair…`, in `repair_test`.

**Cost.** A chain has the new field `hindered_us`, from feature version 3. In N251's open case, a graph's spared sinks can now lose their few cycles for a timed change too.

**What is left.** A chain that is set to be retired by then keeps the room, which is [meant](n307-successor-revokes-its-line.md). If only that retire is cancelled later, the timed change has no place.
So does one whose timed put may need less or other room, even if it then frees too little ([N358](n358-line-revoked-for-room-it-leaves.md)).
`LostReservation.ButThatOfOneWhoseTimedRetireIsCancelled` shows the cancelled retire, and is expected to fail.

**Ended in 0.5.0.** [A timed change now evicts nobody](../one-change.md), so the right that this was about is withdrawn. It says what hinders it, and needs attention. The test is `LostReservation.EvictsNoRunningChainAndSaysWhatHindersIt`.
