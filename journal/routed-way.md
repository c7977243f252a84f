# One routed way between a host and a device

**The problem.** An agent chooses a way by its source address. A user's program does not, and neither do Aravis and open62541. So with two cards the kernel chose, and the ledger booked something else (N1691).

| Option | Verdict |
|---|---|
| Put the address into each turn | Every program would have to connect again at each repair, and one that ignored it would overbook links silently. |
| Let the agent set the route with each grant | It has no privileges. Two chains of one camera could also want two routes. |
| **One way for each host and device, from the plant alone** | Chosen. The planner, suggested grants, edits, changes of the plant, `what-if` and the exported route all ask `model/routed_way.h`. |

The order is the fewest links, the fastest cables at the ends, and then ids. It leaves out the order of the file and the speeds of trunks, so that few changes of a plant move a route.

**Cost.** An attached chain no longer spreads over a host's cards, nor is it repaired onto the other one. Neither ever worked on real machines, since the packets stayed on the first card. Simulated chains keep all ways.

**Grants of 0.5.0** that are off the routed way get a flaw when the upgrade ends. Their chains then move if there is room, and otherwise stay.
A change of the plant that would take the route off a grant is refused. `RoutedWay.*` tests both.
