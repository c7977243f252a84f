# N324 and N349: a drain handed a join's input to a broken model if its camera sent only now and then

**N324 was found by** an independent tester that is a model. Release 0.3.0 has it too.

**How it showed.** Only a model's node was drained, so both grants shared the join's turn. The new copy failed the one frame that it got, and had the chain a second later.

**Cause.** The new grant brought what the join had made of the old grant's input, with the old grant's list of stages. So the sink took the copy to have had its part.

**Fix.** A message that gets from a sibling what its own grant lacked is marked, and proves none of its stages. The mark is the bit of the 24th stage, so a graph with that many has none.

**N349 was found by** the test of that fix, when it was run with a sink in an agent of its own. Such an agent's proofs never learned that a move's grant had started. So the next drain had no old grant
to compare with, and passed without a frame for the model. A grant that has proved itself to that sink now counts too.

**Tests.** `SeldomCalled` and `WayBack.NorDoesADrainHandASharedJoinToACopyThatSkipsThoseFrames` in `agent_test`.

**What failed.** The first test had two cameras in two agents. The rig does not gather their reports as a controller does, so it failed with the fix too.
