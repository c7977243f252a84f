# N285: `what-if --all` passed a graph that would lose its PLC for lack of room

**Found by** an independent tester that is a model.

**How it showed.** A graph had a PLC behind its model and a display on the raw picture, and the other edge node was full. `--all` exited with 0. After the real failure the PLC got nothing.

**Cause.** Only a revoked chain was asked whether the wiring or the room was at fault. A graph that lives on was always listed as if nothing could be done.

**Fix.** A graph's loss is unavoidable only if the ends that have no way, with a node for each stage on it, explain all of it. The others are `cramped` in the sweep, and both forms of the command exit with 1.

**Test.** `test_planning.test_a_sink_that_lacks_only_room_is_a_loss_to_avoid`.

**Limits.** The first rule for "has a way" was wrong ([N303](n303-roomy-graph-called-cramped.md)).
The answer does not say which part is short. **Cost.** Two new fields in the API.
