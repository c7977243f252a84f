# N303: `what-if` blamed room on an empty plant

**Found by** an independent tester that is a model, who retested [N285](bug-n285-graph-short-of-room.md). It was never in a release.

**How it showed.** A join needed a raw picture and the result of a stage that only one node may run. That node's failure was said to cost the PLC "for lack of room or time".

**Cause.** A sink counted as reachable if any one path to it had a way, though its join needs them all.

**First fix.** Each input of a stage that lay on no such path was cut too. The tester's random roomy plants still had 28 wrong answers in 207, most of them older:
a graph that is revoked altogether was judged by pairs of ends, with no look at its stages.

**Fix.** All that leads to one result lies on one island of the plant. So for each island, the ends that it does not reach and the stages that cannot run on it are
taken out, and the graph's own rules say what is left. Both kinds of loss go by that.

**Test.** `test_planning.test_a_join_that_needs_the_failed_nodes_stage_lacks_no_room`.

**What is left.** Of 539 losses on the tester's random roomy plants, 12 are still put down to room. Most have a device that is both a source and a sink, or a source with
two inputs of which one can be spared. I did not trace whether the forecast is wrong there, or the repair gives up more than it must. They have no test.
