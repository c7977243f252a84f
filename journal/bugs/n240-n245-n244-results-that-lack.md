# N240, N245 and N244: results that lack an input, while two grants run

**In 0.5.0.** N240 and N244 are ended. A message now carries the grant whose stages it has borrowed, so `made_by` names the nodes that really made it. With three grants a node can still be empty. The rest of this page tells of 0.4.0.

An independent tester that is a model found the first two, in the fix of [N218](n216-n217-n218-trials-of-graphs.md). The checker of an earlier tester's load showed the third.

**N240.** A line gained a branch that skips and a join that can spare it. All results were good, and the trial never ended. The old spec's results were whole, since it had no such branch, and the new
one had to match them. Now a trial's length of results that lack only what was skipped is enough. That let a broken model pass while its camera skipped, until [N249's fix](n249-n240-spared-stage-untried.md). `WayBack.ALineCanGainABranchThatIsQuiet` shows it.

**N245.** While a drain waited for a join's input, one failed frame on the old node ended it, since only that grant's last result was compared. Its results must now have lacked an input for half a trial's length.
`WayBack.ADrainDoesNotHandAJoinToABrokenModel` has such a frame.

**The rest of N245, and K38.** The sink was told the first result that came. So it could get a tried grant's, which lacked the input, and a protected graph's own always beat its fallback's whole one.
A result now waits, as a [skip](n188-skip-hides-result.md) does, for a grant whose last result had more stages. It waits for half of that grant's spare time at most, so never until the deadline.
`SparedInputs` in `agent_test` shows both.

**N244 (mended in part).** In one run of three, one frame's `made_by` named the wrong node for a model, just after that model had hung. The bytes were right. Two grants shared the join's turn, and the sink's agent named
the nodes of the grant that brought the result, whichever one's inputs the join had. A result that has got from a sibling what its own grant lacked is now [marked](n324-borrowed-stage.md), and names no node
for a stage that the two run in different places. So a node that has failed on a frame is no longer named.

If both nodes have answered, either may still be named. A result would have to carry its nodes, and a parcel that release 0.3.0 can read has no room for them. To mark those results too would take the node
out of the results of ordinary moves. Neither was built. `SharedTurn` in `agent_test` has a test of the mended part, and one of the rest that is expected to fail.
