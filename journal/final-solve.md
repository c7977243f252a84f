# One ordered solve for scarce room

## The problem

[Repairs that preempt](repairs.md) gave each chain that was out a right against each repaired one. The ledger judged every pair by their priorities, their deadlines, the times of their failures and the kind of graph.
The leader had to sort chains into rounds with equal rights, and a loser was looked at only in a later entry. 22 of the last 234 bugs were there, and four were open: K34, N251, N274 and N362.

## The design

[The manual](../docs/internals/repairs.md#who-gets-the-room) has it. A repair is flagged, and the leader makes one pass over the chains that are out and the flagged ones. The ledger no longer compares two chains, and checks only that a loser is flagged.

| Choice | Verdict |
|---|---|
| Release all flagged repairs, and place everybody in order | The simplest. But a loser then takes a lower chain's only place though free room would do, and revokes it for nothing. Not built; `Order.ALoserTakesFreeRoom…` holds the case. |
| **Free room first, and the flagged repairs once for each series of chains that finds none** | The order is strict, and the repairs are not released and booked again for each chain. |
| An entry of the leader clears the flags | That was the plan, so that replay would need no clock. The log now holds effects, so it needs none anyway. Clearing at the verdict is too early for a witness that reports late, and clearing at two seconds is a clock that costs each repaired chain a revision. Not built. |
| **A flag lapses with the two seconds of promise 6** | The solve also leaves out the repairs of earlier failures, by one threshold for all. |
| No graph is mended before the final solve | It ends N251, but every lost sink would be out for 0.9 s instead of 0.1 s. |
| **Only a graph that cannot run its spared sinks beside a repair waits** | That keeps about 30 lines, and the common case keeps its 0.1 s. |

Chains revoked by `schedule` on the generated steelworks, and one thread's processor time for all three verdicts. Each ran three times in turn, at a load of about 70.

| Failure | Chains | Revoked before | Now | Seconds before | Now |
|---|---|---|---|---|---|
| An area's 40 nodes | 4,300 | 332 | 333 | 0.24, 0.35, 0.33 | 0.45, 0.40, 0.36 |
| Two switches | 4,300 | 76 | 76 | 0.19, 0.12, 0.14 | 0.06, 0.14, 0.11 |
| Ten switches | 3,000 | 43 | 43 | 0.22, 0.17, 0.17 | 0.15, 0.10, 0.19 |
| Three stages each: an area, then a switch | 4,285 | 535 | 533 | 2.34, 2.36, 1.68 | 2.98, 3.03, 2.51 |

So the solve holds as many chains. The last row takes a third longer. I take that for N274's fix, which searches a hopeless chain twice, but did not measure it apart. A leader makes those searches in parallel.

## Which requests wait

The alternative was one gate: while any hit chain that is not cut off has no place, nothing else takes room. It would have deleted the ledger's estimate of contested room.

`bench/admission_gate` silences twelve parts of each kind in turn, and counts which requests **in the other areas** would wait. A false alarm ends at `suspect`, and a failure goes on to `down`. It is a count at those two moments, and no measurement of waiting times.

| Steelworks | Silent part | One gate | The estimate of 0.4.0 | The estimate now |
|---|---|---|---|---|
| 3,000 chains | An edge node | 0% | 0% | 0% |
| | A switch of devices | 0% | 4% | 0% |
| | A switch of servers, `suspect` and `down` | 22%, 22% | 0%, 22% | 0%, 0% |
| Full, 4,542 chains | An edge node | 100% | 100% | 100% |
| | A switch of devices | 0% | 100% | 0% |
| | A switch of servers | 100%, 56% | 100%, 56% | 100%, 56% |
| Full, with 30 ms on each link out of an area | An edge node | 82% | 82% | 1% |
| | A switch of devices | 0% | 100% | 0% |
| | A switch of servers | 100%, 57% | 100%, 57% | 100%, 57% |

I had expected the old estimate to beat the gate. It did in one cell, and was worse in three. Three changes turned that round, and each mends its own rows:

- **No request waits for a chain that has lost its ends.** That is the switches of devices.
- **Nor for one that cannot reach the room within its deadline,** by a lower bound from delays and line rates. That is the 82%.
- **A chain that lacks only a cable no longer claims every node,** where a like node on the same switch has an idle lane. That is the 22%.

The estimate is now nowhere worse than the gate in the other areas, so it stays, and the gate is only in the benchmark. In the failed switch's own area it holds more than the gate would on the roomy plant: 42% against about 22%.

On a full plant whose areas reach each other, both stop all admissions until the verdict. That follows from promise 6: any room that opens there is the displaced chains'.
In the last row, deadlines of 150 and 200 ms still reach the other areas, which is the likely reason. I did not trace it.

### How long they wait

`bench/failover/other_halls.py` silences five edge nodes of the steelworks in turn, and puts a small chain in another area meanwhile. It ran once for each row, with six agents on six cores of a busy machine.

| Chains | Median put | The longest put of each failure |
|---|---|---|
| 3,000 | 4 to 5 ms | 7 to 13 ms |
| 4,570, which is full | 5 to 8 ms | 856 to 886 ms |

So one failure holds the others back from `suspect` until its chains are placed or revoked. That is 0.9 s after the failure, or 1.5 s if one of them waits for a place in doubt. Failures that overlap add up, since promise 6 holds for each.

I looked for a way to end the wait, and built none of these:

| Option | Why not |
|---|---|
| A chain that was searched in vain claims none of the room that was free then | At the verdict it also gets old room and lower priorities' repairs, and can need a far lane together with those. It would be revoked for room that a request took. |
| Search it with all those means at `suspect`, and let only hopeless chains claim nothing | It is sound. But one chain that can win by its priority keeps the whole wait, and each retire begins the searches again. |
| Rehearse the final solve, and keep only the room that it would use | It has the same trouble with retires, which a changeover makes all the time. |

The estimate also erred the other way (seed 12001969). A chain had lost its edge node, and its camera's switch was `down`, so no room was kept for it. The switch came back, and the chain was revoked for room that requests had taken.
Such a chain now keeps its claim until its ends have `failed`. So a hall that dies with its nodes and its cameras also holds the others back for 0.9 s on a full plant, where it was 0.27 s.

## The rules in 0.7.0

Scarce room is settled in two steps, both in the leader.

1. **The first repairs** give displaced chains free room as they are reported. Each such repair is **flagged** for the two seconds of its failure, or for 1.1 s if an absence of the controllers has used those up. Flags are renewed for as long by a final verdict that is overdue, and when the log has stood still for 0.9 s while a chain had no place.
2. **The final solve** runs when a verdict is final and a chain is still out. It takes those chains and the flagged ones together, by priority and then by the tighter deadline.
   One that is out takes free room, or else the room of flagged repairs that come after it. A flagged chain keeps its repair if that still fits at its turn.
   Otherwise it is a **loser**, and is placed or revoked in the same way. A loser whose own verdict is not final gets only free room, and waits for that verdict.

One entry carries the placements, the losers' new places and the revocations. After 16 searches in vain the solve goes on in a further entry, so that the rest are sifted in parallel.
The ledger checks that each grant fits, that its chain still needs it, and that each loser is flagged.

The solve leaves out the repairs of a failure that began more than 400 ms before its own. A dead node's failure begins with the first of its links to fall silent.
A chain that has met only a false alarm never gives way, but it does if another part of the path that it left has really failed. Versions without frames get only free room.

What is left of a torn graph's grant runs beside its flagged repair, so the sinks that were spared lose nothing if it gives way. An attached graph that has also lost an input of a join
cannot do that. It gets its sink back only in the final solve, about 0.9 s after the failure, and then keeps it.

**A request that competes with a displaced chain waits** until that chain runs or is revoked, which is about a second at most.
It competes if it would use any of these, and the chain could reach that part within its deadline:

- the links of that chain's source or sink, or those of their switches;
- an edge node that the chain may run on, unless the nodes around it have plenty of idle lanes: twice what the displaced chains there need, and 4 to 32 more;
- such a node in any case, if the chain has no place and needs memory. The same holds once its path is `down`, unless the chain is simulated and a like node on the same switch has a wholly idle lane;
- a link between switches, or to an edge node that the chain may use, that is more than half full, or has less than twice the largest displaced chain's bytes free. Across passive switches, the booked rates count;
- the link of such an edge node in any case, unless the links of those around it have twice the displaced chains' bytes free, or four whole links' worth.

While any chain has no place, the same goes for the chains with flagged repairs, since they may yet lose them. A repair that does not start holds requests up only for its two seconds.

For hosted devices, only parts in [their hosts' zones](brief-searches.md#what-changes-waited-behind) count, while those have plenty of idle lanes. Other requests go ahead. None waits for a chain that has lost its source or its sink, unless those may yet come back while its edge node is silent. Nor does any wait while no controller reaches either end of the silent link, or any neighbour of the silent node.
On a full plant, requests in other halls do wait for a chain that could run there, since promise 6 gives it any room that opens. Drains, standbys and protection wait in the same way.

**While a silence is reported that the ledger does not have yet,** a controller proposes nothing that takes room, except repairs of chains that are out. Nor does it let a move start
on that path. The same holds after its own stall, until the agents have answered.

**A chain whose only place is in doubt waits for it.** That is a place on parts that are `suspect`, `down` or out of touch. The leader plans the
chain again at each verdict, until 1.5 s after its own silence began, and for 270 ms after the final verdict at least. A new leader inherits that wait. One that is loading waits for an agent that is out of touch for its `startup_us` longer.
A chain on which no part has failed is never revoked. If it has yet to run, and its grant or its fallback waits for an agent that is out of touch, it moves if there is another place.
Otherwise it is `admitted`, and names that agent in `unconfirmed`. An `unheard` agent counts as out of touch if the grant joins it to one that is heard. So a chain says `displaced` only while a verdict can end that.

**A revocation stands only if no such room has opened since it was planned.** Otherwise the chain is planned again, as it is if another chain of its round is revoked and still holds room. From 1.6 s
after the silence began it stands anyway, since a repair may need the last 0.4 s. So it does in a [crowd](../docs/internals/repairs.md#crowds).
When many chains are revoked at once, the numbers in their reasons follow a moment later, in a further revision.
