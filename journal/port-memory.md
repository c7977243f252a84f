# What the bound on memory gives away

**The problem.** [The last look](port-limits.md) left four gaps: plants on which nobody ran `assign`, `conveyors`, a lost room of the campus, and a lost core switch. The first three ran out of memory in the ports.
So we printed the fullest ports, with their inputs, frames and lags, and asked of each term whether any traffic could really cause it.

We tuned on seed 1101 and on the outside plant with two central rooms ("central", 1,434 chains with agent switches). "Blocks" is four blocks of the campus in `bench/planner/plants.py`, with hosts by hand, one tree and one class.
All counts are from `schedule`. Any small change moves a full plant's count by about 1%, and a lost room's by 15 chains. [Figures](../docs/figures.md#on-passive-switches) has other seeds.

## Four tighter bounds, of which two are built

| Chains held | `campus`, unassigned | Blocks | `halls`, unassigned | Central, unassigned | `conveyors` | Revoked in two rooms of `campus` |
|---|---|---|---|---|---|---|
| As it was | 1,968 | 3,947 | 620 | 485 | 1,023 | 314; 300 |
| **A switch's ports together** | 1,968 | 4,137 | 620 | 485 | | |
| **And a fixed delay bunches nothing** | 2,064 | 4,223 | 634 | 504 | 1,027 | 303; 275 |
| And both classes keep one burst along a ring | | | | | 1,030 | |
| Or a camera's own burst adds nothing to its lag, at its first switch | 2,091 | 4,260 | 642 | 489 | 1,027 | 278; 271 |
| The same at its first two | 2,091 | 4,254 | 644 | 491 | 1,027 | 267; 253 |

**A switch's ports together.** We had judged that to need the worst order of the ports for each cable. It does not. For any time t, a switch holds at most what its cables brought in the last t, and what is left of each port's worst after sending for t.
The least over t helps where the ports drain faster than the cables fill them, as in a door with 13 racks. It does nothing for a spine whose ports are nearly full. The times are a fixed ladder, so that no release can raise the bound, and it is worked out only for a switch that is 90% full by the sum. On blocks that takes 5% of the time.
Three other seeds of blocks run out of rate first, and gain nothing.

**A fixed delay** counted in every lag and in each cable's burst, though only jitter can bring two frames together. It was just 5 µs here. A long fibre would have cost far more.

**Both classes along a ring.** The large class pays for the small one's bursts again at each port. One burst for both gained three chains for 45 lines, so it is not built.

**A camera's own burst** makes its frames wait, but spreads them out. So its lag need grow only by the stay that it would meet at an even rate. That takes a level for each camera and port, which must rise, fall and be undone like the others.
It gained 1%, and a tenth of a room's revocations. Plans seemed to take a third longer, on a very busy machine, so it is not built.

With the two that are built, the plans of `conveyors` take 2% more instructions. The machine was too busy to time plans again, so the figures keep their earlier times.

## What stands in the way

**A lost room.** Its cameras book 130 Gbit/s, and its four trunks have 144. They fill their 512 kB at 19 Gbit/s each, with lags of 400 µs. Of those, 250 are the window that the plant allows each camera, and all may use theirs at once. Only the owner can say that they do not.
Over half of the revoked chains are videos and vibration sensors, which need a frame each. But they have low priorities, so the large pictures must have the room first. The trunks are almost empty before the loss, so first placement has nothing to leave free.

**`conveyors`.** A port of 16 kB keeps 10 for three frames and its cable's jitter. A train of frames from upstream then comes at full speed, while foreign traffic may take a tenth of the link. Even with the cheapest chains first, the plant holds 1,089, which is 89%.

| A new picture leaves of a port | Random order | Slow chains first |
|---|---|---|
| **3%** | 1,030 | 1,010 |
| Also 0.6 of its own burst | 1,057 | 1,027 |
| Also twice its burst | 1,064 | 1,039 |

Those rows have the burst for both classes. They win their count by turning down large cameras that fit, for small ones that may never come, so we did not take them.

**A lost core switch.** In a derived tree a cell has one uplink, so no choice of hosts leads around the switch behind it. With a high price on that switch, the campus revoked 541 of 623 chains, just as without. `halls` revoked 245 in place of 246, and held 40 fewer.
Only further trees help. Plain `assign` promises to leave the trunks' trees as they are, so they stay an option.

**Plants without `assign`.** On central and `halls`, the ports of tree 0's spine have 60 to 97% of their rate booked when its memory is full. Of their refusals, 84 to 90% name `assign`, and on `campus` and `rooms` over 96%.

## An empty host

`rooms` with slow chains first ran out of lanes for its shortest period. A host with jobs of another period cost as much as an empty one.

| Cost in links of a mixed host; of an empty one | `rooms`, slow first, three seeds | Central; slow first | Central, one class | Blocks |
|---|---|---|---|---|
| Agent switches | 1,074; 1,242; 1,167 | 1,434 | | |
| 3; 3 | 1,040; 1,190; 1,111 | 1,439; 1,398 | 1,316 | 4,223 |
| 8; 4 | 1,004; 1,167; 1,057 | 1,431; 1,422 | | |
| 3; 3.9 | 1,055; 1,241; 1,118 | Not run; 1,408 | | 4,166 |
| **3; 6** | 1,050; 1,229; 1,148 | 1,427; 1,423 | 1,322 | 4,139 |
| 3; 9 | 1,070; 1,233; 1,155 | 1,417; 1,408 | 1,269 | 4,094 |

Only the difference counts. It costs blocks 2%. More cameras also take their spare host in the next building, so a lost room displaces 3% more chains.

## Hopeless searches after a loss

**A wrong guess:** we took `schedule`'s 50 s for a lost room of `halls` to be the ports. Nearly all went into loops that sought their lost standby, on hosts with no processor time left. Each tried nine sets of hosts, twice.
A new chain is spared that by one look at its hosts and stretches, but that look was skipped for a chain with any grant. It now applies to pairs and to cameras' stretches, at the pace that a camera has. A message of one frame gets no second search at a higher rate.
That took `halls` to 16 s. Fewer first grants for a pair gained nothing.

`rooms` still takes 37 s (N2621). Most of it is graphs that may go without some of their ends, which try each set of hosts. Skipping the sets in which those ends' stretches are full gained nothing.
