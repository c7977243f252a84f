# Choosing hosts, trees and classes

**The problem.** A hosted device has one address, so it is in one tree, and by default in tree 0. In `halls`, that tree's fullest trunk was asked for seven times its rate while others stayed empty. No planner can mend that, since a person
sets the device's port up once. Nobody can choose trees and hosts for 1,600 devices by hand either.

## Where the choice is made

| Option | Why, or why not |
|---|---|
| Derive a device's tree from the plant, as for trunks | It would change the ports of plants that are already set up, and a rule that may never change cannot learn. It also knows no chain. |
| Let the planner choose, and reconfigure switches | No chain and no repair may touch a switch. |
| Run the planner for each candidate | Exact, but a device has some 30 hosts in each of 8 or more trees. |
| **A command that writes the choice into the plant, from estimates** | The rule may improve in any release, since its result is stated. `schedule` checks it. |

## Balanced rates were the wrong aim

The first version chose hosts by distance and load, and then the tree with the emptiest links. On `campus` it balanced all ports between buildings' doors and racks to within 10%.
Yet they ran out of their 512 kB at 11 of 36 Gbit/s, and the plant held 87% of what agent switches hold.

Each of those ports was fed over 25 cables, and the bursts of all can come at once. But no burst comes faster than its cable. The same traffic over three cables of 10 Gbit/s cannot queue in a port of 40 at all.
So the cameras behind one uplink should share a rack, which is the opposite of spreading them.

`port_loads.cpp` now estimates each port's backlog from its inputs, and a way costs what it adds to that. Hosts and tree are chosen together. Three more passes place each device again beside all others, since the first ones were placed in an empty plant.

| Chains held, with the same planner | Agent switches | By rates | By backlogs |
|---|---|---|---|
| `campus` of 200 edge nodes, seed 1 | 2,841 | 2,474 | **2,931** |
| `halls` | 1,447 | 1,456 | 1,456 |
| `conveyors` | 1,230 | 1,066 | **1,052** |
| An outside plant with two central rooms, with its own hosts | 1,410 | 1,392 | 1,419 |
| The same, with `--hosts 2` and `--hosts 3` | | 1,372 and 1,404 | 1,449 and 1,451 |

The weights are first guesses, and were not tuned. `conveyors` got a little worse. A ring leaves only the choice of direction, and its lags are far longer than the estimate's.
The whole campus of 18,000 devices takes 7 s with hosts to choose, and 1.5 s without.

## What it gains by itself

With the planner of 0.6.0, one class and seed 11. Both columns have the same hosts.

| | All in tree 0 | Assigned trees |
|---|---|---|
| `halls` | 174 | 293 |
| `rooms` | 145 | 415 |
| `conveyors` | 502 | 496 |

With the planner that has levels, on seed 301 (`deployed.py --variants one-tree one-class`):

| | Assigned | But all in tree 0 | But one class |
|---|---|---|---|
| `halls` | 1,456 | 576 | 1,346 |
| `campus` | 2,922 | 1,962 | 2,921 |
| `rooms` | 1,867 | 1,311 | 1,804 |
| `rings` | 1,363 | 1,359 | 1,361 |
| `conveyors` | 1,012 | **1,033** | 908 |

On `conveyors` the assigned trees cost 2%. Our guess is that a device which is sent the longer way round needs more memory than the estimate's fixed lag shows.

## Open: one spine can cut a device off from all its hosts

In `halls`, more than half of the devices reach their hosts in both rooms through one spine, so that spine or its room takes them all. We tried a cost of four links for each switch or zone on all of a device's ways.

| Devices that the loss of the one or the other room cuts off | Without that cost | With it | Chains held |
|---|---|---|---|
| `halls`, seed 3 | 419 and 457 of 1,618 | 207 and 381 | 1,456 in both |
| The outside plant | 504 and 643 of 1,762 | 457 and 574 | 1,419, then 1,406 |

That is too little for its price, so it is not in the product. The derived trees are the limit. There are eight, and in a tree at most three of the twelve halls' switches can have more than one uplink.
A cure needs a tree that is rooted at each hall's switch, together with that cost. The derived trees may never change, so `assign` would have to add further ones, and the plant's owner would have to ask for that.

## The rules in 0.7.0

### Hosts

`assign --hosts` chooses these. Near edge nodes that can run its stage and have the least to do. They span two zones if they can. The spares of one zone are spread over its trunks and neighbours, for the day that it is lost. A sink whose loops keep its hosts busy gets one of another kind among three, for its other chains. A sink that [keeps a state](../docs/state.md) gets only one.
