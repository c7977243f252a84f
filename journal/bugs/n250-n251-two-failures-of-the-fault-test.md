# N250, N251: two reasons for which the test with real faults failed

**Found by** CI: `test_simulated_chains` failed in its first whole run, and in 4 of 8 repeats.

**N250, in the product, in 4 of those 9.** A protected graph became a protected line. While the graph's grant drained, the status listed its second camera as `exposed`, and did not say
`protection_missing`. [N198](n198-draining-spec-passes-the-gap.md)'s fix listed each part that the old spec could not avoid. But the loss of such a part costs only the frames that are left,
since the chain goes on without it. A part that the present spec's protection names now always counts in `gap_us` instead.
The test is `RepairTest.ItCountsThoseOnAPartThatOnlyTheOldSpecCouldNotAvoid`, seen to fail first.

**N251, in 2 of the 9.** A cut link tore a graph, which was mended while it ran. Within a second a chain that came first needed that room, and took it. Two rules objected.

- "It lost a grant" was wrong. Promise 6 lets a repair be taken back within its own two seconds, and the rule knew that only of a chain that had been `displaced`. It now knows it of a torn graph,
  if the grant is that repair and a hurt chain that comes first gets a new one. `test_a_torn_graphs_repair_may_give_way_only_to_one_that_comes_first_and_within_its_two_seconds` holds the bounds.
- "It lost cycles" was right, in the one run that had it: a sink that the failure had spared lost three. My first change excused that too. A second reader, a model, showed from the contract that this
  is a real departure, and that my first rule trusted the product's own message. So that rule stands as it was.

**First fix.** In that run the winner was itself a running graph that lacked a sink, so a graph with several sinks gave way only to a chain that was out. Its spared sinks then still lost cycles.

**Fix.** What is left of the torn grant now runs beside the repair for as long as that can be taken back. It has no hop that the graph did not hold, so it needs no room. A graph that has
such a grant gives way like any other chain.

**Weighed, and not tried.** Giving the graph that grant in the entry that takes its repair is too late, since a new grant has to start. Mending a graph only once the failure is `down` lets a request take its room meanwhile.

**What went wrong on the way.** When the repair was torn too, the grant beside it ranked first, and the graph lost its right to a displaced chain's turn. A new test showed that by accident.

**Tests.** `MendedFork` in `repair_test`. It replaces `TakesNoPlaceOfAnotherWhoseSparedSinkWouldStop`, which let the lower priority keep the room.

**Cost.** Such a graph has one more grant for up to two seconds. If the repair moves the spared branch too, both ways hold room for so long.

**What is left.** An attached graph that has lost both a sink and an input of a join gets no such grant, since a sink would take its results for the whole ones. It gives way only to a chain that is out,
and its spared sinks then lose a few cycles. So do those of a graph whose old grant cannot be pruned. A test in `TornGraph` that is expected to fail shows the first case.

**In 0.5.0** such a graph is mended only in [the final solve](../final-solve.md), and that repair is never taken back. Requests wait for it meanwhile. It gets its sink back after 0.9 s instead of 0.1 s.
