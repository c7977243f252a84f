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

## One spine can cut a device off from all its hosts

In `halls`, more than half of the devices reach their hosts in both rooms through one spine, so that spine or its room takes them all. We tried a cost of four links for each switch or zone on all of a device's ways.

| Devices that the loss of the one or the other room cuts off | Without that cost | With it | Chains held |
|---|---|---|---|
| `halls`, seed 3 | 419 and 457 of 1,618 | 207 and 381 | 1,456 in both |
| The outside plant | 504 and 643 of 1,762 | 457 and 574 | 1,419, then 1,406 |

That is too little for its price, so it is not in the product. The derived trees are the limit. There are eight, and in a tree at most three of the twelve halls' switches can have more than one uplink.
A cure needs a tree that is rooted at each hall's switch, together with that cost. The derived trees may never change, so `assign` would have to add further ones, and the plant's owner would have to ask for that.

## Losses

A lost room of the campus revoked 44% of its chains, and a core switch 81%. All counts here are from `schedule`, on seed 701 unless a line says otherwise.

**The room lacks neither hosts nor rate, but memory.** Its 80 Gbit/s go over four trunks of 36 into the next buildings. With endless memory its two rooms revoked 11 and 110 chains, in place of 352 and 377. With cameras that state a `send_window_us` of 0 they revoked 125 and 130.

Spares were spread by rate alone, so each of those trunks had 20 inputs. Now `port_loads` also keeps what the loss of each zone changes, and a spare's way is priced by that backlog.

| Revoked in two rooms of the campus | |
|---|---|
| Spares by rate | 362; 375 |
| By backlog, with all of the room's traffic and little weight | 363; 411 |
| With twice the weight of the usual load, and 0.4 of the traffic, since overfull ports all look alike | 303; 345 |
| With 0.3, and a burst that grows with each link | 298; 331 |
| **With a fifth of that weight in the choice of a tree, and none if the hosts are stated** | **295; 358** |

The last row gives some back, since the usual load comes first: with the full weight, the outside plant held 1,345 chains in place of 1,422. A room of `halls` now revokes 319 in place of 353, and one of `rooms` 407 in place of 772.
An overfull port now costs no more than a full one. Before that, devices of `conveyors` were sent all round their rings. Giving a busy sink its relief host in both rooms gained nothing.

**The switch needs further trees,** which `--more-trees` adds. Each cell gets a tree in which its two uplinks lead to half of the nearest servers each, and each host keeps off the switches that the others need.

| Revoked of displaced | Derived trees | With more | Trees added | Chains held with them |
|---|---|---|---|---|
| `campus`, a door switch | 432 of 534 | 22 of 428 | 25 | The same |
| `halls`, a hall's switch; a spine | 242 of 421; 292 of 890 | 4 of 287; 114 of 757 | 132 | The same |
| `rooms`, a hub; a door | 171 of 171; 285 of 537 | 24 of 124; 93 of 752 | 92 | The same |

| What went wrong first | Cure |
|---|---|
| Trees that join all switches took a plan on `halls` from 0.8 to 3.6 ms, since the router keeps a way for each. | Branches without a server or one of the tree's own devices are left out: 1.2 ms. |
| All cells broke their ties alike, and used half of the core's trunks. The campus held 2,019 chains of 2,936, and `halls` 1,219. | Each cell breaks them by its number. |

It is off by default, since a plant's derived trees are promised to stay as they are, and every switch and host must be set up for the new ones.

## Time

The whole campus takes 9 s of processor time, where it took 13 on the same busy machine. A device looks only at the nearest 100 servers in three zones, and one with small messages is placed twice.
We did not spread it over the cores: each choice depends on all before it, so threads would have to change the result or guess ahead.

## The rules in 0.7.0

### Hosts

`assign --hosts` chooses these. Near edge nodes that can run its stage and have the least to do. They span two zones if they can. The spares of one zone are spread over its trunks and neighbours, for the day that it is lost. A sink whose loops keep its hosts busy gets one of another kind among three, for its other chains. A sink that [keeps a state](../docs/state.md) gets only one.
