# What limits a plant of ordinary switches

**The problem.** Three kinds of plant held far less than with agent switches: those on which nobody ran `assign` (37 to 67%), `conveyors` (78 to 81%), and a campus that has lost a room.
We asked of each how much is physics, and how much is our bound or our search.

We tuned on seed 701 and on the outside plant with two central rooms ("central", 1,410 chains with agent switches). All counts are from `schedule`, and all times from a very busy machine.
[Figures](../docs/figures.md#on-passive-switches) has the result on other seeds. [The entry on `assign`](assign.md#losses) has the losses.

## Ceilings first

Each row lifts one limit, in the plant or by an unsound change of the bound. No better bound can pass its row.

| Chains held | `halls`, unassigned | Central, unassigned | `campus`, unassigned | `rooms`, unassigned | `conveyors` |
|---|---|---|---|---|---|
| Agent switches | 1,452 | 1,410 | 2,907 | 1,389 | 1,222 |
| As it was | 560 | 462 | 2,025 | 857 | 1,015 |
| Endless shared memory | 681 | 528 | 2,012 | 829 | 1,015 |
| Endless memory | 683 | 553 | 2,930 | 827 | 1,342 |
| 30% more memory | 657 | 511 | 2,193 | 866 | 1,105 |
| Devices with a `send_window_us` of 0 | 690 | 651 | 2,934 | 943 | 1,041 |
| No queue adds to a lag | 689 | 633 | 2,557 | | 1,047 |
| Small bursts cost the large class nothing | 560 | 462 | 2,025 | | 1,121 |

- **`halls`, central and `rooms` in one tree lack rate.** In `halls`, tree 0 has six uplinks of 90 Gbit/s for over 1 Tbit/s. So no bound takes them past 47, 39 and 60%, and only other trees help.
- **The campus lacks memory for its cameras' windows.** A port's 512 kB is 250 µs of 16 Gbit/s, and the plant says that all cameras may be that far ahead at once. A refusal now names `send_window_us`.
- **`conveyors` lacks each port's own memory.** Of 16 kB, three frames and the 45 µs by which a cable may bunch take 10. With a jitter of 10 µs in place of 40, two other seeds hold 91 and 94%. With half as much memory again they hold 95 and 96%.

So `validate`, `init` and `export --switches` now all name `assign`, since trees are dear to change after that.

## Bounds

| Bound | Gain | Built |
|---|---|---|
| Both classes together, for a port's memory | `conveyors` 1,015 to 1,056. We had judged it too small, since it spares an eighth. But that is a third of what a port of 16 kB has left for chains. | Yes. It is worked out only for a port that is overfull without it, so other plants pay nothing. |
| All ports of a switch together | At most the third row: 8 points on `halls` in one tree, 5 on central, and nothing on `conveyors`. On paper, a cable can fill the ports one after the other while they drain only by their spare rate, so we expect 15 to 30% of the memory. | [Later](port-memory.md), in a simpler form. |
| A joint burst for the part of a queue that goes on together | A part of the sixth row. It gains little where a cell's traffic parts three ways, as it does there. | No |

## A picture leaves memory to the loops

With slow chains first, central held 1,188. **A wrong guess:** we took that for the bound on shared memory. In fact 54 standbys of cameras had crossed the spines and filled them to the last byte, and then 214 loops were refused, which need about 1% of it together.

| What a new picture leaves of a switch; of a port | Central | Central, slow first | `halls`, unassigned | `campus`, unassigned, slow first | `conveyors`: random, slow first, tight first |
|---|---|---|---|---|---|
| Nothing | 1,434 | 1,188 | 566 | 1,541 | 1,060; 936; 1,119 |
| 1%; 1% | 1,437 | 1,423 | 618 | 1,619 | |
| 3%; 3% | 1,415 | 1,406 | 611 | 1,977 | |
| **1%; 3%** | 1,428 | 1,397 | | 1,977 | 1,055; 983; 1,052 |
| 1%; 12% | | | | 2,044 | 1,026; 1,028; 1,001 |

It costs `conveyors` 6% if the tight chains come first, since the share is left even when the loops are there already. It is the planner's rule for new chains in large plants, so repairs may use that memory.

## Refusals

The slowest refusals were of two kinds. A graph with eight cameras made 300 trials of the levels, which all failed on its own stretches, and which no budget counted. A loop without headroom used up a budget four times: to search, to explain, on the empty plant, and for an offer.

| p99 of a plan, ms | `rooms`, unassigned | `halls`, unassigned | `halls`, one class | Central, unassigned | `conveyors` |
|---|---|---|---|---|---|
| Before | 157 | 48 | 59 | 54 | 21 |
| Failed trials count as work, a pair has three first grants in place of eight, and a place without headroom is looked for before any explanation | 93 | 45 | 47 | 36 | 12 |
| And the stretches are tried together at their least rates, and an offer starts from the headroom that is lacking | 20 | 34 | 23 | 27 | 6 |
| And two searches on the empty plant tell a lack of headroom | 15 | 16 | 28 | 22 | 9 |

The counts moved by 2% at most. On `halls` with one class, 114 of 122 refusals now have an offer, where 33 of 128 had.

After a failed booking, the ledger and the planners looked for all ports that bear on the limit, which on a campus is most of them. That search now stops at the port that was asked about. It held one refusal for seconds in a live run, which we did not repeat.

## Tried and dropped

| Change | Gain | Loss |
|---|---|---|
| A protected stream leaves its host up to 2.5% of the card, in place of 1% | All of `halls` and `rooms` get a fallback | Central 7% in each of four orders, and `rooms` 2% with slow chains first |
| The same, only while its way's memory is under 30% full | Half of `halls` | Central 5% |
| A host with jobs of another period costs 6 or 10 links, in place of 3 | `rooms`, slow first: 0 to 3% | Central 1 to 3% |
| Keeping processor time back from loops | Not needed. Since a turn is booked at less than half, central holds 1,428 with the tightest chains first, where it held 296. | |

## What stands in the way

- `conveyors` holds 83 to 87%, and 75 to 81% with slow chains first. No one ceiling on the bound takes it past 92%, and twice the memory takes it to 101%.
- `rooms` with slow chains first holds 93 to 96%. It runs out of lanes, since long jobs stay on their cameras' hosts.
- With one class, a refused loop with a standby still fails on each of nine sets of hosts, which takes 25 to 35 ms.
