# N318, N319: what keeping a changeover's old room got wrong

**Found by** an independent tester that is a model, in the retest of [N108](n108-failed-trial-prunes.md)'s third fix, which caused both. They were never released.

**N318.** A node with 2,000 MB to spare refused 100 MB. The old grants were nominated beside the new ones that had reused their room, so both counted.
Now a put that is refused for that is planned again. It is admitted if it fits beside the new grants, and also beside the old ones once the undo has freed the new. The ledger checks the same.

**N319.** A request that named one of the changeover's chains, even unchanged, could take all of the room. So `plan` promised what `apply` was refused.
Now it gets the room of the chains that it changes, and all of it only if it replaces every spec that is on trial. A refusal names the trial.

**Tests.** `tests/e2e/test_old_room.py`. Two of its cases were expected failures before.

**What did not work.** On paper, taking the new programs' memory off the old grants: a later chain that shares a new program would cost nothing, and then keep it loaded.
The test for that case found a third fault. The planner put a stage that adds no memory on a node whose memory the kept room had overbooked, the ledger refused it 32 times, and the client got 429. Both now use one rule.

**Cost.** A refusal during a trial takes up to three more searches, and two for each further changeover. A request that changes one of the changeover's chains can now be refused for another's old room.

**What is left.** A drain or a repair takes the room, since their planners see no nominations; no fix was tried. So does a request that edits the stages of every spec on trial without
needing new grants, or one that has room made for one of the changeover's chains. If two changeovers on trial have both reused one node's room, one of them still counts twice.
`KeptRoom.AlsoAfterADrain` and `KeptRoom.AlsoIfTwoChangeoversHave` in `admission_test` show the drain and the double count, and are expected to fail. Each has a twin without the trigger, which passes.

**Ended in 0.5.0.** The old room is an ordinary booking now, which no drain can take and which counts once. Both tests in `tests/admission/old_room_test.cpp` pass.
