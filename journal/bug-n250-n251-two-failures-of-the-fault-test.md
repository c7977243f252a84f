# N250, N251: two reasons for which the test with real faults failed

**Found by** CI: `test_simulated_chains` failed in its first whole run, and in 4 of 8 repeats.

**N250, in the product, in 4 of those 9.** A protected graph became a protected line. While the graph's grant drained, the status listed its second camera as `exposed`, and did not say
`protection_missing`. [N198](bug-n198-draining-spec-passes-the-gap.md)'s fix listed each part that the old spec could not avoid. But the loss of such a part costs only the frames that are left,
since the chain goes on without it. A part that the present spec's protection names now always counts in `gap_us` instead.
The test is `RepairTest.ItCountsThoseOnAPartThatOnlyTheOldSpecCouldNotAvoid`, seen to fail first.

**N251, in 2 of the 9.** A cut link tore a graph, which was mended while it ran. Within a second a chain that came first needed that room, and took it. Two rules objected.

- "It lost a grant" was wrong. Promise 6 lets a repair be taken back within its own two seconds, and the rule knew that only of a chain that had been `displaced`. It now knows it of a torn graph,
  if the grant is that repair and a hurt chain that comes first gets a new one. `test_a_torn_graphs_repair_may_give_way_only_to_one_that_comes_first_and_within_its_two_seconds` holds the bounds.
- "It lost cycles" was right, in the one run that had it: a sink that the failure had spared lost three. My first change excused that too. A second reader, a model, showed from the contract that this
  is a real departure, and that my first rule trusted the product's own message. So that rule stands as it was.

**Fix, in part.** In that run the winner was itself a running graph that lacked a sink. A graph with several sinks now gives way only to a chain that is out
(`TornGraph.TakesNoPlaceOfAnotherWhoseSparedSinkWouldStop`). The cost is that a lower priority can keep the room that a higher one lacks for a sink.

**Open.** When it gives way to a chain that would be revoked, its spared sinks still lose cycles, and `test_simulated_chains` would fail. The graph should get what was left of its old grant in the same entry.
