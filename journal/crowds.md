# One pass for a crowd, and a fixed end

**The problem.** A lost room of the hosted campus took 12 to 14 s, and three quarters of its chains were revoked (N2351). [Rounds of groups](large-failures.md) took 2 s and 6.4 core-seconds for a plain room that one thread searches in 0.7 s.
This has what replaced them, and [a later entry](one-repair-policy.md) today's rules.

**Method.** All figures are from `bench/repair_timeline.cpp`: a leader's repairs and decider, with no agents, feed or changeover. **None is from a live cluster.** Its *one pass* frees all old room and searches once for each chain by priority.
We tuned on seeds 7101 and 9101 of the campus, on a busy machine.

## Why so many were revoked

The rounds were not the cause: they revoked 815 of 1,299, and one pass 781. Its reasons showed two others.

| Step | One pass revokes | What the reasons said before it |
|---|---|---|
| As it was | 781 | Most named the allowance of one of a few repairs. A repair could go without [headroom](port-levels.md#headroom), so one tight graph closed a trunk between buildings to everything after it. |
| Repairs leave headroom | 534 | |
| `assign` spreads the spares | 517, with 37 of priority 8 instead of 86 | Four of the building's eight trunks were full. `assign` had weighed a spare's way by 13% of its traffic, which is right only while all is well. |
| Hosted plans with a bound | 423 | |

What is left is the plant. That building's pictures average 194 Gbit/s and book more than that, and its trunks can reserve 304 if all eight fill evenly. A device has one spare host and one way there, so they do not.

## Which room to plan in

I expected that planning as if the verdict were final would hold far more. On one thread, with no repair taken back:

| Revoked, and in brackets the places that fit at `suspect` | All old room free from the start | The present room, then the final one | The same, each in exchange for its own grant |
|---|---|---|---|
| `works` | 0 (118 of 359) | 0 (358) | 0 |
| `room` | 103 (283) | 122 (357) | 111 |
| `halls-90` | 1,377 (3,472) | 1,404 (8,877) | 1,352 |
| A plain passive room | 1 (819 of 1,052) | 8 (835) | 3 |
| The same, 95% full | 395 (486) | 379 (534) | 381 |

The counts hardly differ, and a free choice of phase alone moves `room` to 83. But with slots, two thirds of the places would wait for a later verdict, and with rates no more than before. So a pass frees the old rates in advance, and never the old slots.
On the hosted room that took the revoked of priority 8 from 53 to 28. I built it for the full plant, where it gained nothing.

## The pass

| Option | Result |
|---|---|
| Check a place under the list's lock | A booking across passive switches took over 0.1 ms, and several were needed. The threads waited half of the time, and a plain room took 1.6 s. |
| **Put it on the list first, and take it off if it does not fit** | 1.07 s, together with levels that settle once for many bookings. A tenth to a fifth of the searches collide. |
| Each thread prefers its own share of the nodes | Half the collisions. But once a share is full, each search walks the plant, which was 60% of the pass on the full one. |
| At the final verdict, solve first for those that have found no place | It took 0.5 s on one thread while thousands had not been searched: 4,121 revoked in `halls-90`. |
| **A pass first, and short solves between passes** | 1,242 with no solve at all, and about 1,650 with them and without shares. |
| A graph that is out is first mended | On the full plant 200 ran instead of 450, in one run each. So a search in haste skips that. |
| The last entry waits for the round under way | A solve could not be stopped for 0.4 s, and one run took 4.2 s. The round is now dropped. |

A thread keeps what it has booked, and skips it when the ledger books the same. That was not timed apart.

## The result

Seed 9202, which nobody tuned to, with attached chains and default settings on the hosted campus. Old and new ran in turn on an idle machine of 32 cores, three cases at a time, with eight planners. Both have the bounded planner, and each its own `assign`.

| Case | Chains | Settled before, s | Now | 90% of the running, now | Revoked before | Now | One pass |
|---|---|---|---|---|---|---|---|
| Hosted room | 1,560 | 5.8; 6.3; 5.5 | **1.65**; 1.56; **1.65** | 1.10; 0.89; 1.08 | 841 | 681; 605; 635 | 815 |
| The same, two planners | | 6.3; 6.2; 5.2 | 1.57; 1.56; 1.56 | **1.49; 1.47; 1.42** | 864 to 896 | 526; 524; 598 | |
| Hosted, a core switch | 1,198 | 1.6; 1.5; 1.5 | 1.27; 1.28; 1.27 | 0.35 | 812 of 1,009 | **1,023** | |
| Plain passive room | 1,348 | 5.9; 5.3; 6.1 | **1.65**; 1.55; 1.50 | **0.76; 0.72; 0.74** | 468 to 490 | 308; **336; 359** | 305 |
| The same, 95% full | 1,378 | 12.8; 13.5; 12.4 | **1.79; 1.78; 1.77** | **1.7** | 825 | **1,004; 1,227; 1,051** | 644 |
| `room` | 480 | 1.02; 0.98; 0.98 | 1.23; 1.27; 1.14 | **0.54; 1.07; 0.50** | 115 | **109; 118; 114** | 97 |
| `halls-67` | 8,981 | 1.75; 1.35; 1.58 | 1.27; 1.18; 1.20 | 1.1 | 0 | 0 | 30 |
| `halls-90` | 10,389 | 3.6; 3.4; 3.3 | 1.78; 1.79; 1.80 | 1.6 | 1,304 to 1,341 | **1,676; 1,649; 2,507** | 1,377 |
| `works` | 359 | 0.14; 0.14; 0.17 | 0.13; 0.11; 0.11 | 0.10 | 0 | 0 | 0 |

A hosted room revokes fewer than one pass does, and fewer still with two planners. Our guess is that a search in haste turns down the largest graphs, each of which takes the room of several others.
Two hosted rooms half a second apart, on the busy machine and seed 9101, settled 1.54 to 1.65 s after the second.

## What stands in the way

- **The fixed end is not rare where the searches do not fit into it.** On the full plant and in `halls-90` it revokes hundreds of chains that have room, most of them of low priority and never searched. A few of priorities 7 and 8 go too, since their solve has no time.
  A starved leader is worse: with a load of 70 on 24 cores, `halls-67` lost 6,465 chains that all had room.
  The full plant's pass needs over 9 core-seconds. Of those, 63% go into trying the old phase, in which the router walks the whole campus for a seat.
- **Plans made ahead are not built,** and those two cases and the aim of 0.4 s show that they are needed. They would cost one pass for each room, which is 2 to 3 core-seconds, on each controller that may lead. A task can already bring a draft, which is kept if it fits.
- **The ledger takes 0.4 ms for each repair across passive switches,** so a room's entries alone need 0.4 s of the decider.
- **A chain is still published at each of the three verdicts.** That is half of the decider's time in `halls-67`.
- **A core switch cuts most of its devices off from all their hosts** ([N2348](assign.md#one-spine-can-cut-a-device-off-from-all-its-hosts)). With the new `assign`, more chains passed the switch that we failed. We did not fail its twin.
- **A solve has one thread, and books every later repair again.** On a hosted room it seldom ends before the fixed time does.

## The rules in 0.7.0

### Rounds

The controller's thread only keeps a queue, and hands the repair threads one **round** at a time. Chains that are cut off need no search.
One thread **solves** the others in their order, into one ledger entry. Where many are likely to find no place, all threads first **sift** them: each is searched as if it were alone, since a "no" collides with nothing.
The result does not depend on the number of threads.

The links of a dead node are reported one by one, so the first round is proposed only when the reports are complete, or none has come for 10 ms.

### Crowds

[One repair policy](one-repair-policy.md) has replaced the mode for more than 512 chains. That searched with a half or a quarter of the effort, let all revocations stand, and ended solves after 80 ms.
It revoked a chain without a place after 1.5 s, and one that had not been searched after 1.75 s.

`what-if` and `schedule` make the same passes on one thread, with all the effort and time that they need.
