# N315: a spare camera that was away, and a stage that skipped, held up a sound trial

**Found by** an independent tester that is a model. It came with [the fix of N297](n297-n298-n299-uncalled-model.md).

**How it showed.** One camera of a join with `min_inputs` had no program, and a model behind another camera skipped. A change of either camera's model stayed `admitted`, though every result was good.

**Cause.** A result said that a camera had failed and that a stage had skipped, but not which. So the sink could take neither model for starved, nor for quiet.

**Fix.** A result names each camera that has failed. The parcel had seemed to have no bits left, but it has 24 for stages, and those that a spec does not use now stand for its cameras.
That also ends a wait of the opposite kind: beside such a camera, a model that only skips is now taken back.

**Tests.** `DeadSpareCamera` in `agent_test`. Six of its twelve cases fail without the fix, and the others are its neighbours.

**What is left.** The old wait stays for a camera that gets no bit, in a graph with more than 24 cameras and stages together. It also stays where a camera fails its frames, and is not just away, before a join
that needs it and that leads to another join. Both are known from reading.
