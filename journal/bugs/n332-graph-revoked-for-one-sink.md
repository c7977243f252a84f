# N332: a graph was revoked though one of its sinks had a way

**Found by** a developer that is a model, who traced [N303](n303-roomy-graph-called-cramped.md) on an independent tester's random plants.

**How it showed.** A camera got its exposure from a stage that only one node may run, and a PLC got a model's result. Both stages ran on that node. When it died, the whole
graph was revoked beside two idle nodes. So was one in which such a stage led to a join with two sinks.

**Cause.** When a branch finds no place, the search gives up one device or one spare input that makes the branch needless. A device went as a source and as a sink together,
and no single device frees a join that feeds two.

**Fix.** The search can give up a device as a sink alone. And where it used to end with no grant, it gives up the join at which the branch ends.

**Tests.** `Graph.GoesWithoutASinkThatIsAlsoItsOnlyCamera` and `Graph.GoesWithoutAJoinThatLacksAnInputAndBothItsSinks`. The first case was also run on real processes: plain, timed,
protected and with a standby, each followed by a drain, a second death and the node's return.

**Cost.** A graph with a join that has no place is searched a few more times before it is revoked.

**What is left.** On a plant that a failure has split, the search can miss a place that there is. `SplitPlant.AGraphKeepsTheSinkThatItsStagesStillReach` in `admission_test` is one of the random plants' cases, and is expected to fail:
the graph is revoked, and the same stages are then admitted for one sink. It takes a label on the node that the stages need: with no labels, the graph is repaired.
The cause was traced no further, and no fix was tried. One plant with only a cable between edge nodes was tried too. It had no labels, and did not show the bug, so that form has no test.

**In 0.5.0** a graph that is refused, or lacks an end, on a plant whose edge nodes are wired differently gets up to four more searches. `repair/wiring` first binds each stage to an island that can serve more of it.
The search places one branch at a time, so by itself it can put a stage where a later branch has no way. That test passes.
