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
