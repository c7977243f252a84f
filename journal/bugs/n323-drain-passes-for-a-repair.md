# N323: after any repair, a drain handed a join's input to a broken model

**In 0.5.0.** Ended by [checklists](../checklist-facts.md): only the new node's own answer counts. The test is no longer marked. The rest of this page tells of 0.4.0.

**Found by** an independent tester that is a model. 0.3.0 has it too, also with no repair before.

**Cause.** A grant that took a repair's place was marked as a repair too, however much later. Agents do not hold a repair's results against those of the grant before it.

**Fix.** The mark is handed on only within the repair's two seconds, or while it has yet to start.

**Test.** `WaitingMove.ADrainLongAfterARepairIsNoRepair`.

**What is left.** A drain within those two seconds still passes for a repair. `DrainAfterARepair.NorWithinItsTwoSeconds` in `agent_test` shows the lost input, and is expected to fail.
The test beside it waits 3 s, and passes.
