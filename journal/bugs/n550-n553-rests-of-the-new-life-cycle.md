# N550, N551, N552, N553, N554: what the first outside check of the new life cycle found

**Found by** a tester that is a model and did not write the code, on real processes. [checking-the-life-cycle](../checking-the-life-cycle.md) has the rest of that check.

**N550: an abort revoked a chain for a put that came during the change.** A changeover retired a simulated chain of priority 9 that had 60% of a lane, and put one of 32% there.
While it was on trial, a put of priority 0 took 31%. The trial failed, and the retired chain was revoked. Release 0.4.0 refused that put, and brought the chain back, though it kept
the room only for some seconds. The cause is that a grant which is in the changeover's way is freed whole.
Attached chains are not hit, since their room takes `interrupt`.

The grant is still freed whole, since the referee adds up what statuses list. But the decision now plays the abort through on the ledger's own sums, and nominates the difference: in each slot and in each node's
memory, what the old grants need beyond the new ones. Planners and the ledger thus see the larger of the two, and refuse a put in one search. A request gets the part of each chain that it names, and what it leaves is
nominated again, so a superseding change has a way back too. The nomination ends when none of its chains lacks a place, and so outlasts an abort until they are back.
Four tests in `tests/admission/old_room_test.cpp` and one in `Aborts` of `tests/e2e/test_changes.py` show it. Its cost in a changeover of thousands was not measured.

Two other ways were dropped on paper. Nominating the old grants whole counts the reused part twice, which was [N318](n318-n319-held-room.md), and took up to three more searches to undo.
Demanding `interrupt` would refuse changeovers that 0.4.0 admits.

**N554: what that nomination did not keep.**

- A change of the plant ends all nominations.
- So does a restore. Repairs and drains heed no nomination, as in 0.4.0.
- The part that a new grant has reused is held only by that grant. It is free from the end of that grant until the old chain is placed again. In one try, a put that followed the new chain's retire did no harm.
- The queues of ordinary switches are not kept.
- A later chain that shares a new chain's program adds no memory, and keeps that program loaded after the abort.

The cause of the first three is that a nomination is advice to some planners, and no booking. Teaching it to repairs, drains, restores and changes of the plant would have taken four special cases.
So the rest now lies in the chain's status, and is booked wherever a status's grants are. It is worked out again whenever a grant of the change goes. The ledger itself gives the old grants back, so this abort too plans nothing.
The price is that a repair cannot use that room while the change is open, just as it cannot use any other old version's.

Queues do not add up as slots do, so at each port the rest keeps as much of the old segment's rate as fits. For the shared program I first thought of booking all of the node's free slots, which would have
refused harmless puts. A mark on the program bars only those that would share it. `tests/admission/old_room_test.cpp` has a test for each.

**N551: a chain that was retired during its trial sent two more frames.** Its sink heard `no_grant` for one frame, and then got results for two later ones.
The retire withdrew the new spec as an abort does, which lets it run until the instant at which the old one would take over. Its grants now drain at once, and the sink hears what it
hears after any retire. In the scene, `retire` took 255 ms before and 23 ms after. The test is `Changes.ARetireStopsASpecOnTrialAtOnce`.

**N552: nothing said so when a timed change aborted an immediate one.** A changeover of two chains was on trial when a timed change of the first came due. The second chain went back to its
old spec with no `failed_change`, and the changeover's `wait=running` answered with two statuses and no error. The reason `superseded` had been left out of `failed_change`, though a request
that supersedes a change never comes that way. Both results are now the error `superseded`. The test is `Changes.AChainSaysSoWhenATimedChangeOfAnotherHasAbortedItsOwn`.

**N553: after an abort, a sink heard `lost` for the periods in which it had no duty.** It showed if the spec on trial had another sink, was simulated, or belonged to a successor with a new id.
After a trial of two seconds the PLC's program got 20 such words, 17 of them at once. The counts were right.
The sink's forecast took the old version to have had the source all along. It now leaves out the aborted version's time. Test: `CountsOfChanges.TheOldSinkHearsOfNoLossAfterAnAbortedTrialAtAnother`.
