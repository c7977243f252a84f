# N303: `what-if` blamed room on an empty plant

**Found by** an independent tester that is a model, who retested [N285](bug-n285-graph-short-of-room.md). It was never in a release.

**How it showed.** A join needed a raw picture and the result of a stage that only one node may run. That node's failure was said to cost the PLC "for lack of room or time".

**Cause.** A sink counted as reachable if any one path to it had a way, though its join needs them all.

**Fix.** Each input of a stage that lies on no such path is cut too, and the graph's own rules say what is left.

**Test.** `test_planning.test_a_join_that_needs_the_failed_nodes_stage_lacks_no_room`.

**What is left.** A graph that is revoked altogether for such a stage is still listed as `lost`, and not as `unavoidable`.
