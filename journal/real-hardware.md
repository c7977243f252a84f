# Real hardware, and a chain in its own way

[same-message](same-message.md) supersedes the rule for shared slots: grants share one only for the same message.

## The problem

The planner reached 97% on identical nodes, yet a mill that was 40% booked refused ordinary requests. An engineer's day with it
showed why: one `wcet_us` for two generations of GPU, no memory, a 4 s start-up after a cut cable, a camera on 65% of its link
that could not be drained, and a change of priority that was refused as `no_room`.

## Where shared slots and memory are counted

Two grants of one chain may name the same slot, and a program counts once on a node. Both make the sum of bookings depend on
whose a grant is.

| Option | Why it lost, or won |
|---|---|
| Book a whole chain at a time, as "before" and "after" | Planners book pending plans, release single grants and take them back. Each caller would have to know the chain's other grants. |
| The later grant lists what it shares | Releasing the earlier one must then leave the overlap booked, and three grants (old, new and standby) need the maximum of all. |
| **A grant carries its chain's key and its programs** | `book` and `release` stay calls about one grant, in any order. `Occupancy` keeps each chain's booked grants and adds only what lies beyond them. It costs one hash look-up for each call. |

A test books and releases random grants in random order against a sum from scratch.

What I missed: three other places added up slots by themselves. The simulation's checker and the fault campaign's checker
flagged the first shared slot as overbooking, and the agents' meter dropped the second copy of each frame, which failed one
simulated run in four. Planner tests that gave every chain the id `c` quietly began to share.

## Planning beside one's own grants

The planner folds the hyperperiod into one period, and a slot is shared only before that fold. I considered crediting slots by
their unfolded number inside the placer. That is exact only while a hop's runs span less than a period, so it would need a
check afterwards anyway. So the search runs with the chain's grants of that phase released, and the result is booked on trial.
If it clashes, the next try keeps off that part. A move tries a free phase first, since a fixed one packs worse.

## An edit that keeps its grant

A new generation would have been the safe choice for the ledger, but a sink counts by generation, and hears of the change
late: frames after the switch would be filed under the old one and count as lost. So the generation stays, the spec is swapped
in place, and `spec_revision` guards plans that were made for the earlier spec. The proof uses floating point, so the planner
does it and the ledger only checks that the grants are still the same.

## Scarce nodes

A node counts as scarce for a stage if it has more labels than the plainest node that may run it, and is no quicker. Its price
gets a fixed addition. A factor would not do: an empty GPU costs 0.0001, and a plain node at 30% costs 0.04.

Chains before the 30th refusal. "Plain first" is the mixed fleet with all chains that need no GPU sent first. "Idle label" is the
uniform steelworks with a label that nobody asks for on three of its ten areas.

| Addition | Mixed fleet (limit 5,984) | Plain first | Idle label |
|---|---|---|---|
| 0 | 5,777 | 4,953 | 4,528 |
| 0.3 | 5,785 | 5,396 | 4,523 |
| 1.5 | 5,786 | 5,703 | 4,492 |
| 3 | | 5,875 | 4,473 |
| **5** | 5,786 | 5,971 | 4,472 |

I expected the mixed fleet to need it. It hardly does: when the mix is steady, prices alone keep plain chains off the GPUs. Only
the order of arrival needs the rule. It gains 21% there, and costs 1.2% where a label means nothing.

## A price for memory gained nothing

I charged a new program the share of a node's free slots that its memory stands for, times a weight.

| Weight | Mixed fleet, seeds 1 and 2 | Half the memory | A third |
|---|---|---|---|
| 0 | 5,783; 5,800 | 5,753 | 5,645 |
| 0.03 | 5,790; 5,799 | 5,760 | 5,618 |
| 0.1 | 5,786; 5,797 | 5,753 | 5,641 |
| 0.3 | 5,785; 5,791 | 5,745 | 5,665 |
| 1 | 5,774; 5,787 | 5,737 | 5,680 |
| 3 | | 5,723 | 5,618 |

All within 0.7%, with no trend, so it is gone. Best fit fills one node at a time, and once its memory is full the node simply
waits for chains of the programs that it has.

## A hash that was not random enough

A stage without a `program` got the key XXH3(chain id, seed = stage). The simulation's checker, which counts memory by names,
soon found a node overbooked: for inputs of up to three bytes XXH3 only adds the seed to a constant before one xor, so the first
stage of `c16` had the key of the second of `c17`. The key is now a hash of the chain's key and the stage together.
