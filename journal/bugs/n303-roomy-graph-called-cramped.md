# N303: `what-if` blamed room on an empty plant

**Found by** an independent tester that is a model, who retested [N285](n285-graph-short-of-room.md). It was never in a release.

**How it showed.** A join needed a raw picture and the result of a stage that only one node may run. That node's failure was said to cost the PLC "for lack of room or time".

**Cause.** A sink counted as reachable if any one path to it had a way, though its join needs them all.

**First fix.** Each input of a stage that lay on no such path was cut too. The tester's random roomy plants still had 28 wrong answers in 207, most of them older:
a graph that is revoked altogether was judged by pairs of ends, with no look at its stages.

**Fix.** All that leads to one result lies on one island of the plant. So for each island, the ends that it does not reach and the stages that cannot run on it are
taken out, and the graph's own rules say what is left. Both kinds of loss go by that.

**Second fix.** An island counts as joined through an edge node, which passes on only what its stages make. `repair/wiring` now follows each message: where it can be made,
and where switches can take it from there. Lines had the same mistake. And an end counts as a gain only if it serves a result: a dead camera used to hide that another sink lacked only room.

**Tests.** In `test_planning`: `test_a_join_that_needs_the_failed_nodes_stage_lacks_no_room`, `test_no_room_is_blamed_where_only_an_edge_node_could_pass_the_frame_on` and
`test_a_dead_camera_does_not_hide_that_another_sink_lacks_only_room`.

**Measured** on 120 of the tester's random roomy plants, where about 3,800 graphs lose an end: 177 losses were put down to room before, and 26 are now. With lines on 30 plants it was 24, and is 0.
In 7,300 rehearsed repairs, none served more sinks than the wiring was said to allow. Tracing the rest found [N332](n332-graph-revoked-for-one-sink.md).

**What is left.** Two sinks may each have a way, but only with their common stage on different nodes. Or the repair's search misses a way that there is. Both are put down to room.
`tests/known/test_open_tools.py` shows the first.

**Not chosen.** The planner could be asked on an empty plant, with a chain that needs next to nothing. Then each miss of its search would be called unavoidable, with exit code 0.
That is the worse way to err. It was not built.

**In 0.5.0** `repair/wiring` tries each way to bind the stages to nodes that are wired alike, so one stage can no longer be on two islands. Repairs use the same bindings, which ends the second case.
If that search passes its limit of effort, the loss is still put down to room. The test has moved to `test_planning`.

`tests/known/test_open_forecasts.py` passes that limit with 16 stages, and is expected to fail.
