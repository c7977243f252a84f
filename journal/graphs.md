# Graphs

An inspection station fuses two to eight cameras and serves a PLC, a display and a historian. Modelled as lines, one station took seven
chains, ran its model once for each sink, and left the fusing stage outside the proof. Timings on this page are from a machine with a
load of 60 to 100 on 32 cores.

## One grant, and one walk

A graph has one grant, since the ledger takes a chain's grants for alternatives. The question was where a hop keeps its message and what it follows.

| Option | Why not, or why |
|---|---|
| Fields in `Hop`, filled in after decoding | A hop grows from 40 to 72 bytes, the codec needs a hook, and a stored line does not say who its source is. |
| Derive `after` from the message and the node | A message can reach one switch twice, and `verify` must judge any file. |
| **A list beside the hops, empty for a line,** read through `walk` | Lines are stored as before. Every reader gets message, stage and predecessors the same way. |

A message is named by its source's node or its stage's index, so it means the same in every spec of a chain. The spec keeps its first source
and sink in the old fields and lists only the others, so nothing is stated twice.

## Planning: a series of lines

Three designs were weighed, and only the last was built.

- A router for whole graphs is a Steiner search with time, and would have needed ladders, seats, the reserve and long frames a second time.
- Placing slots backwards from each join needs a second placer.
- **Split the graph into branches, and plan each as a line.** The first leads from a source to a sink and chooses the phase. Each later
  one starts at a message that has its place, and ends at a sink or at a job that has its place. The line planner needed about 30 lines:
  a line may start on any node, end on an edge node, and wait before a stage.

Seats in batches were built at the same time, by changing the line planner alone, and worked for graphs unchanged.

The first branch must leave its join's other inputs time. Starting the whole branch late would do for a station, but not for a diamond,
whose second arm forks from the first and is then late too. Shifting the join by whole periods costs no slot, but up to a period of the
deadline. So the wait is a lead in the ladder, right before the join. It starts as an estimate, and a failed try moves it by bisection.

Each branch gets an equal share of the risk: the limit, divided by the branches that a sink's paths pass, summed over those paths. An
exponential tail makes that cheap: an eighth of the risk costs a line 1 ms of 13. The proof of the whole grant has the last word.

| On the empty steelworks, a job of 3 ms, 2 ms of jitter on each link | Least deadline admitted |
|---|---|
| A line | 13 ms |
| The same with an eighth of the risk | 14 ms |
| Two or three sinks with one deadline | 19 ms |
| Two cameras into one job; eight; eight with three sinks | 19; 20; 20 ms |
| A view for each of 2, 4 and 8 cameras, and a join | 19; 20; 22 ms |
| A diamond | 23 ms |

A join ends a ladder, so it costs one whole guard more, and the rules leave no choice there for a stage with `min_inputs`. A fork does
the same only because a branch starts after its parent's last chance. Giving the branch its parent's distribution of departures as a jitter
table would remove that. It was not built, since further sinks mostly have looser deadlines.

| Stations on the steelworks with wide links, half of them with batches; the fluid limit is 2,990 | Before the 30th refusal |
|---|---|
| First version, no tuning | 2,898 (96.9%), at 0.19 ms for each of the first 2,800 |
| With `protection: edge` | over 2,700, at 2.0 ms each |
| After the batches' own tuning | 2,947 (98.6%); with `edge` 2,836. Two more seeds: 2,719 of 2,751 and 2,764 of 2,792; with `edge` 2,609 and 2,655 |

The target was 88%, and I expected to miss it at first. Small joins fill the gaps that batches leave, and views land in open batches by themselves.

**A wrong guess:** that the first branch may put a join anywhere on its own way. On a ring of 80 switches with cameras 30 hops apart, 6 of 60
stations were called impossible: the join lay beside the far camera, and the near one had to go there and back. Now a failed input whose
join is more than four links out of the way binds that join to better nodes.

## Fallbacks

For a line, a fallback shares a prefix with its twin. A prefix of a graph's list would have made every later hop the fallback's own, those of
healthy branches too, and their keeping nodes would never hear of the failure. So a fallback lists first the hops that it shares, in any
order, and then the changed ones with all that follows them. The planner keeps every stage that the failure does not touch on its node, so
each keeping node lies upstream of the failure. That was not enough: the seeded simulation found fallbacks that forked from the branch to
a recorder, where no notice passes. Such a branch now counts as the fallback's own, from the last node that does hear. `full` gets fallbacks for switches and links in place of a second copy.

## Going without

| Option | |
|---|---|
| Displace the graph like a line, and let the repair leave ends out | A failed grant is dropped without draining, so the PLC loses frames. It is revoked if the repair finds no place, though it works. |
| Let the ledger cut the dead branch out of the grant | The applier would edit proofs, and a branch with a way around would still need a search. |
| **A grade between carried and suspect: torn** | It works, so it is replaced as in a drain. The search starts from its own hops, and mostly adds nothing. |

A new grant may lack only what the present one lacks already, so a drain or a doubt elsewhere sheds nothing. Among a chain's grants the one that
lacks fewest wins, which both undoes a false alarm and switches to a regrown grant.

At first every torn graph went through the search. On a full plant it found no room for new fallbacks beside the old ones, and kept its dead
branch for good. What is left of a grant and its fallbacks is a function of them, and fits by construction, so that is now taken as it is.

## What only running it found

| Found by | Fault |
|---|---|
| Random plants with failures, judged by an independent checker | A device that is both a source and a sink is listed once in `without`, and reading the list back lost both roles. A graph was offered its former grants, which lacked more, for ever. No ledger was overbooked or unproven. |
| 2,000 stations sent at once to a cluster | 60 were refused, and none by `schedule`. Racing plans overbook a slot for a moment, and the search took its own last check, which saw that, for a lack of room. |

## Left open at first

A torn graph had no right to a lower priority's new place, and kept its dead branch beside a cordon. [graph-faults](graph-faults.md#the-second-round) mends both.

## The rules in 0.7.0

| Step | Does | In `src/controllers/planner` |
|---|---|---|
| Split | Takes the tightest path first. Each branch gets an equal share of the risk, and waits before each of its joins for the other inputs. | `branches` |
| Graft | Forks where the fewest new links are needed, plans the branch, and books it so that the next one sees it. | `grafter`, `graph_draft` |
| Again | A branch that fails changes the waits, the order or the join's node. The whole grant is then proven. | `graph_search` |

The [return of a stage's state](../docs/internals/agents.md#state) is one more source, whose branch starts a period before the deadline and is tried first. Frames then wait for the join at their source, so that a failed node loses few.

A repair or a fallback starts from the hops that can stay, and adds only the branches that are missing. If one finds no way, a repair gives up the end or the
spare input that costs least, and tries again. A graph with several real cameras keeps its phase unless it is out.
