# Pinned paths: which ways passive switches offer

**The problem.** The planner took any path across passive switches, but a switch that is configured once forwards by a VLAN or an address. So the paths must be
fixed before any chain is known. They must be the same in both directions, or a sender would not learn of a cut from its receiver's missing keep-alives. They must be short, use
parallel trunks, lead around every part, and fit in real switches' tables. And they must not change behind the operator's back. [The internals](../docs/internals/ways.md) have the rule that we kept.

## The kind of path

| Option | Why, or why not |
|---|---|
| For each destination, two trees that share no part, as in fast rerouting for IP | Two addresses cover a ring of any size. But the way back takes the other address, so the links of one address form loops. As a VLAN, one broadcast would circle there for ever. Ways around also lead by the root, which is far off in a ring of rings. Not built. |
| Shortest paths under several sets of weights, as in shortest path bridging | The same loops, and a ring still needs one set for each trunk. Not built. |
| Colour the paths of a full ledger afterwards | It needed 5 to 10 VLANs, but the next chain or repair may need another. |
| **Trees without loops** | Each is a safe VLAN, a set of static entries or a set of routes. A path is a way if its links have a tree in common, which is one AND for each hop. A ring of n switches needs n. |

## How many trees, and which

These are chains held of the whole load, and in brackets at the 30th refusal, for seed 1 of `bench/planner/passive_switches.py`. The rows with a number state it as `max_trees`, so half of their trees are hubs'.

| Paths | Steelworks, 512 kB | With edge protection | 128 kB | `rooms` | `rings` | `campus` |
|---|---|---|---|---|---|---|
| Any, and no keep-alives booked | 4,543 (4,539) | 3,867 (3,837) | 4,545 (3,248) | 1,317 | 1,202 (918) | 14,272 (6,494) |
| One spanning tree | 4,477 (2,774) | 3,708 (1,955) | 3,838 (1,744) | 713 (339) | 1,198 (870) | 11,975 (3,325) |
| 2 trees | 4,524 (3,804) | 3,875 (2,682) | 4,465 (3,029) | 1,198 (933) | 1,196 (924) | 14,277 (6,253) |
| 4 trees | 4,534 (4,532) | 3,865 (3,486) | 4,533 (3,055) | 1,191 (907) | 1,216 (961) | 14,292 (6,253) |
| Up to 8 | 4,537 (4,535) | 3,856 (3,822) | 4,542 (3,160) | 1,312 | 1,209 (960) | 14,274 (6,352) |
| Up to 16 | The same | The same | The same | The same | 1,201 (908) | 14,287 (6,360) |
| Up to 16 hubs' trees, and all detours | The same | The same | The same | The same | 1,202 (918) | 14,277 (6,352) |

So pinning costs at most 0.4% of the whole load, and 3% at the 30th refusal. We had expected more. `rooms` needs a tree from each of its four doors, and detour trees are no substitute.

| Processor seconds for `schedule`, single runs on a busy host | Steelworks, 512 kB | With edge protection | 128 kB | `rooms` | `rings` | `campus` |
|---|---|---|---|---|---|---|
| Any path | 0.6 | 3.8 | 1.0 | 0.9 | 1.2 | 14.0 |
| One spanning tree | 0.7 | 2.3 | 1.7 | 2.5 | 1.4 | 21.0 |
| 4 trees | 0.5 | 4.0 | 0.7 | 2.1 | 0.9 | 10.8 |
| Up to 16 | 0.7 | 4.3 | 0.9 | 0.9 | 1.0 | 11.3 |
| All detours | 0.9 | 4.8 | 1.2 | 1.3 | 1.3 | 13.6 |

Repeats of one run differ by a third, so these show only that the search does not grow with the number of trees. One label stands for all trees that share its path.

## The switches' tables

`bench/way_tables.cpp` counts them, for the median switch and the fullest. It also compares the ways between 2,000 random devices and servers with the shortest paths, and again without a random part.

| Plant | Trees | Addresses of a card, mean | An entry for each address | With a default port for each tree | And a subnet for each switch | Extra links, mean; around a part | Parts with a path around but no way |
|---|---|---|---|---|---|---|---|
| Steelworks | 5 | 5 | 6,683; 7,720 | 45; 2,781 | 5; 207 | 0; 0 | 0 |
| `rooms` | 4 | 4 | 7,443; 7,767 | 80; 1,644 | 4; 97 | 0; 0 | 0 |
| `campus`, one tree | 1 | 1 | 18,751 | 15; 9,843 | 1; 999 | 1.57 | all |
| `campus`, 4 hubs | 7 | 7 | 100,678; 116,952 | 105; 38,635 | 7; 3,924 | 0.10; 0.63 | 0 |
| **`campus`, 8 hubs** | 9 | 9 | 125,109; 150,706 | 135; 37,693 | 9; 3,826 | 0.03; 0.13 | 0 |
| `campus`, 16 hubs | 17 | 16.8 | 209,056; 237,236 | 255; 59,596 | 17; 6,071 | 0; 0 | 0 |
| `rings`, `max_trees` 8 | 8 | 7.4 | 7,656; 13,149 | 99; 4,547 | 23; 1,099 | 0; 0.51 | 14% |
| **`rings`, 8 hubs** | 32 | 27.4 | 15,493; 44,665 | 387; 15,417 | 87; 3,811 | 0; 0.21 | 0 |
| One ring of 100, ties by id | 100 | 31.6 | 36,493; 48,753 | 2,947; 3,297 | 253; 254 | 0; 0 | 0 |
| **One ring of 100, ties by a hash of the id** | 100 | 9.3 | 12,809; 14,313 | 3,842; 4,190 | 333; 354 | 0; 0 | 0 |

Sixteen hubs held no more chains than eight, with tables half as large again. So a ninth must bring many unused trunks, as a further spine of a fabric does.

**No design lets a campus have a static entry for every card in every switch:** even one tree needs 18,751, and an industrial switch holds 8,000 or 16,000 at best. Such a plant needs routes, with a default for each tree.

We had hoped that scattered cuts would keep the addresses of `rings` few, as they do on a single ring. They do not: between two of its small rings there are up to eight paths, and each first
turns up in another tree. Completing all detour trees from tree 0, or each from the one before it, changed the count by less than one. Trees that span only one ring would help, and are not built.

## Keeping them still

| Option | Fault |
|---|---|
| Derive them from the hosts too, with roots near the servers | A new server would change the trees. |
| The cluster keeps its trees, and extends them for a file that states none | An export from that file would then disagree with the cluster, and nobody would be told. |
| Mend the trees when a trunk is removed | A path would move to a lower tree, and be used before any switch knew. |
| **They are a function of the file. A cluster refuses a file that would alter them, unless it states them.** | The operator copies one field when a loop changes. |

## Keep-alives

Each end of a way in use sends up to 400 bytes in a tick. In the reserved class, they would need a burst in every queue in both directions. A chain's two ways both cross its cell's uplink, where its own burst is
about 3,100 bytes, so by that arithmetic a port of 128 kB would hold a fifth fewer. We did not build it, for a second reason: a burst grows with its lag, and no grant bounds the queues on its way back. Probes, and ways
that linger after their last grant, would have needed bookings too.

So they go in a class below reserved frames and above all else. To the queues' proof they are then foreign frames of lower priority, which it counts already. Only their rate is booked, and 5% of each link stays free, so that
a spell of reserved frames ends. The price is a third class in each switch, and that no proof bounds a keep-alive's delay.

## The gap across a way

`gap_us` took the way back to be as slow as the queues on the way there, and counted it only from the failed part. But keep-alives pass other queues, and a sender hears only that the whole way is silent.
It now counts all the way's crossings, and 4 ms for its queues on the way back.
