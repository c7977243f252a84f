# Trying the rebuilt failure handling from outside

The old controller passed 200,000 simulated storms and still broke its promises on real plants. So the question was what the
simulation could not see, and whether the new controller keeps the two seconds where the old one did not.

## What the simulation lacked

It had one shape of plant, eight steady chains of at most two stages, a perfect network between agents, and no agent's clock
ever stepped. All of these now vary in every kind of run.

A storm is a poor place for a new promise: with several faults at once nearly every chain has an excuse. So each promise got
a *scene* with one harm and strict checks, and the storms got the same harms with only the checks that always hold. The first
300 seeds of the scenes found more faults than the first 6,000 runs of the old kinds, which found one.

| Found | By | How often at first |
|---|---|---|
| A move was booked over a fallback that was still installing | The reserve, summed apart from the ledger | 1 storm in 800 |
| A ready fallback carried nothing for 0.9 s | Gaps against `gap_us` | 2% of `--protection` |
| Chains off the failed path lost cycles as `no_grant` | The old check of healthy paths, with protected chains about | 1 in 1,500 |
| After a cold start, a link into a dead node failed before the node, and a protected chain was revoked | `--protection` with no controller | 1 in 1,500 |
| A sink whose clock stepped did not count what it missed | `--clocks` | 13% |
| A stepped clock dated silences, so chains were revoked at once | `--clocks`, storms | 1 in 1,500 |
| Delivery counts went back by a few cycles | A reader that asks any controller again and again | 1 storm in 400 |
| A chain carried by an unheard fallback did not say `unheard` | `--regions` | 1 in 200 |
| A snapshot gave a draining grant an edited deadline, so replicas disagreed | Storms | 1 in 7,000 |
| A protected chain stayed `admitted` for ever | Storms, `--regions` | 1 in 4,000 |
| `make_room` released a plan that was not booked | Storms | 1 in 18,000 |

Wrong guesses in the checks themselves: a device is witnessed by the neighbours of its *agent*, not only by its own; a chain
with a good standby need not leave a bad link; a chain's first grant may be one that is still installing; and counts are not in
the log, so they can be lost with their agent and a majority of controllers.

The last long campaign had 100,000 contests with 1,422,428 newcomers. No priority was violated and no repair was late; four
could not be set up, since the planner refused a chain that fits. The slowest repair in 14,000 drills took 1.34 s with one
controller harmed, and 1.84 s with the agents' machine stalled.

Still open then: a gap of one or two cycles where the status says 0 (1 in 2,000), a chain that is not protected again on an empty
plant (1 in 8,000), a chain that stays on a degraded link though it has a place (1 in 12,000), and a clock that steps while its
link is already silent (1 storm in 1,500).

## Real processes

`bench/failover/repairs.py`, with [this method](component-figures.md#repairs-on-full-plants-and-sites). On 8 cores the builds
took turns. The sites had 200 agents and frames for 1% of the chains. Slowest repair in seconds, and another client's puts at p99 in ms:

| Case | 66dbdd8 | Rebuilt | Puts, 66dbdd8 | Puts, rebuilt |
|---|---|---|---|---|
| Full, three stages; 40 nodes | 4.49, 3.26, 3.65 | 1.19, 1.22, 1.17 | 3,200 to 4,000 | 3 |
| The same; a switch | 0.91, 0.94, 0.97 | 0.95, 0.95, 0.96 | 330 to 570 | 3 |
| The same; 40 nodes, controllers on 2 cores | 5.26, 5.02, 5.08 | 1.20, 1.36, 1.40 | 4,300 | 7 to 12 |
| Eight stages; a switch | 3.81, 4.72, 3.45 | 0.95, 1.03, 1.01 | 3,200 to 4,600 | 8 to 10 |
| Ten full steelworks; 40 nodes | 10.21 | 1.35 | 10,010 | 10 |
| Site of rings; ten rings cut | 0.42, none revoked | 1.03, 5 revoked | 294 | 27 |
| The same; eight switches and the leader | 1.37 | 1.23, 1.24 | 1,240 | 78, 92 |
| The same; 10,000 at once | 1.55 | 1.50, 1.41 | 1,369 | 98, 81 |
| Burst; a follower stopped, the other on 2 cores | **0.88** | **1.61, 1.91** | 74 | 1,040, 1,310 |
| Steelworks with room; one node | 0.05 to 0.06 | 0.05 to 0.07 | 4 to 6 | 4 to 6 |
| The same; a switch | **0.08** | **0.10 to 0.13** | 4 to 6 | 5 to 7 |
| The same; 40 nodes | 0.11 to 0.16 | 0.16 to 0.19 | 19 to 36 | 8 |

The rebuild wins wherever planning was the cost. It loses in the starved burst, for a cause that was not found, and by 20 to 50 ms where
many chains move and all have room. With a whole site and its clients on 8 cores, 9,374 of 10,000 chains were unresolved after 4 s,
and 23,000 others were displaced by false alarms.

Beside the long jobs of `bench/bystander.py`, puts took 3 to 28 ms at p99, but 138 ms while a camera was added to 4,000 nodes with
20,000 slots on 2 cores. `what-if` agreed with the real failure for all 64 parts of a small mill, where 66dbdd8 had 60.

The first recorder read three event streams line by line in threads, which cannot keep up with a site in a burst. It now stamps
whole chunks of one stream in a process of its own, and parses them afterwards.
