# N123: a graph's gap was only its first sink's, or too short

**Found by** an independent tester that is a model, on 0.3.0. The page said "none" while another sink missed 80 cycles in a row.

**Cause.** The gap came from the chain's own counts, which are the first sink's. It ended when the chain ran again, which a graph does while some sinks still get nothing.

**Fix.** Each sink's misses count for as long as they go on. The gap is the worst, with its sink, and is not called measured before all have ended. `NoteGaps` has a new
field for the sink, which older controllers skip.

**Test.** `test_a_graph_has_the_gap_of_its_worst_sink` in `tests/e2e/test_told_truly.py`, and the graph's test in `tests/api/outages_test.cpp`.

**Long gaps.** Readings are kept for five minutes, so a longer gap was never measured. Those of a gap that goes on now stay, merged into two.
`AreMeasuredAfterAGapOfTenMinutes` in `tests/api/outages_test.cpp` shows it. A gap that began before the controller's first reading still has no figure.

That cannot be measured afterwards: a sink reports totals, which do not say when a cycle was missed.
