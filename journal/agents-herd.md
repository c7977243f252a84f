# When a follower's agents all move at once

## The problem

[Greeting the next controller sooner](two-seconds.md#three-silent-controllers-in-a-row) could have brought back the herd that
[a hundred machines](separate-machines.md) had shown. So I wrote a benchmark for it first (`bench/scale/run.py herd`: 1,000 agents, TLS, a minority of
followers stopped for 3 s). It showed that the herd had never gone. The earlier cure had only made it harmless when nothing else failed. An agent
that is without a controller for 2.6 s cannot accuse a neighbour or take a repair, so the two seconds did not hold at this size.

## Handshakes

| One run each, with 3 and with 5 controllers | Until the last agent has a controller, ms | `unreachable` verdicts |
|---|---|---|
| 5f5c97e | 2,568 and 1,771 | 11,751 and 6,367 |
| Greetings 100 ms apart | 2,139 and 1,675 | |
| **And an idle TLS connection to each other controller** | 814 and 576 | 232 and 0 |

Handshakes are paced at 3 ms, so that they do not starve the established agents, and 500 of them are 1.5 s whatever the agents do. Faster ones would need
a cheaper curve, which is the host's policy, or resumption, which still pays for the key exchange. Doing them beforehand avoids the question. It costs
each controller one idle socket for each agent, and does not help in the first 10 s after a start.

## In the burst

I took that for the end. Then I added what makes it matter: 20,000 changes a second, and 300 edge nodes killed at the moment when the follower stops.
On separate machines the longest gap fell only from 3.25 to 1.85 s, and 85 chains were still revoked where 1,505 had been. With three controllers the
leader hosts no agents, so all 1,000 land on one follower, which must also apply the flood. Holding that follower to two cores reproduced it on one machine,
with a gap of 4.31 s on 5f5c97e. It fed on itself in four ways:

| What happened | Now |
|---|---|
| The follower fell behind, and its agents' pulses and repairs queued behind entries. The leader, with a majority, went on admitting. | New requests wait while a follower with agents is 6,000 revisions behind and catching up. |
| Its own agents heard nothing for 300 ms, hung up, and joined the crowd. Each needed a new table. | An agent keeps the old connection while it looks. If that speaks first, it goes on with the table that it has. |
| An agent that waited for its table sent no pulse unless it accused, so it became `unreachable`, which costs every controller a pass over its chains. | It pulses at once, if it has ever had a table. |
| Between two rounds of tables the controller paused in proportion to the ledger, with hundreds waiting. | No such pause while any wait. |

Together with a fifth that [lost later](#what-lost), they gave 0.98 to 1.08 s on one machine, with at most one chain revoked. They were not measured well apart.
The fourth alone gave 4.46 s in one run on separate machines, and all but the second 2.30, 4.61 and 2.84 s. I chased those numbers for some time before I saw that other tenants were taking up to 2.5
cores of that follower's host. With all five changes that host still gave a verdict at 2.8 s. On fresh machines, with the stolen time recorded (none), and in turns:

| Longest gap in s, and chains revoked | 5f5c97e | Idle connections (42789e2) | And the four changes (dd6dd3f) |
|---|---|---|---|
| As it is | 2.18, 311; 2.31, 278; 2.27, 267 | 1.28, 0 | 1.32, 0; 0.89, 0; 0.87, 0 |
| The last follower on two cores | 3.58, 500 | 1.03, 6; 1.47, 0 | 0.80, 0; 0.82, 0 |

The gaps of six more runs were lost with their output. The last verdict came after 2.56 and 2.01 s in two of them on 5f5c97e, after 1.18 s in one on 42789e2, and
after 1.23 s in one on dd6dd3f. So most of the gain is from the greetings and the idle connections, and the four changes add a margin for a slow machine.
In two of six runs, 5f5c97e also gave more `failed` verdicts than parts had died.

## What a review found

A reader who had not written this found two faults in it, after 340,000 clean simulated runs.

- **The kept connection hid the leader.** The leader turns agents away until they insist, and they insisted once all had refused, or after 600 ms. The kept line never
  refuses. So with one follower dead and the other cut off from the agents, they reached the leader after 1.2 s instead of 0.3 s, their nodes became `unreachable`, and a chain that had
  a spare node was revoked in 5 of 6 runs. The drills harm only a minority, and accept a revocation in time as a repair. The kept line no longer counts. The same was waiting
  behind a follower that had died silently, so the 600 ms are now 300. In six runs, three of each kind, the chain ran again within 0.6 s.
- **The wait for a follower had no end.** One that was 100,000 revisions behind, and caught up slowly, would have held all requests for 15 s. My first cure gave such a
  follower up after a second, which leaves its agents behind a backlog that only grows. Requests now get a short turn each second instead.

## What it costs

5f5c97e and 5937002 took turns on an idle 32-core machine, with `hollowmere bench --seed 61` and then the `herd` row.

| | 5f5c97e | 5937002 |
|---|---|---|
| `herd`, longest with 3 controllers, ms | 2,538; 2,524; 2,394 | 515; 504; 498 |
| With 5 | 1,144; 1,148; 1,581 | 482; 481; 478 |
| Chains held on the tree | 4,567; 4,559; 4,573 | 4,572; 4,564; 4,566 |
| Outage p99, 8 nodes and the leader, ms | 110; 90; 100 | 100; 110; 110 |
| To `admitted`, p99, ms | 2.04; 1.89; 2.05 | 1.98; 2.14; 2.20 |
| To `running`, p99, ms | 5.2; 5.0; 5.5 | 5.7; 5.4; 5.9 |
| Decisions a second | 64,500; 66,300; 60,500 | 59,400; 60,100; 61,400 |

The last row looked like a loss of 7%, and I suspected the ledger's ring of ended duties. Seven more turns (`--seed 62 --part rate --clients 1024 --duration 15s`) had
the opposite sign: 56,200 to 65,200 before, and 62,300 to 67,300 after. So no cost in rate is shown. The wait for `running` may be 0.4 ms longer.

## What lost

- **Skipping the pass over a node's chains** when it only goes between `healthy` and `unreachable`, since that concerns only grants that are installing. It
  looked free. But the simulation's runs came out differently with it. The likely cause is that the same pass also frees grants that have
  finished draining. A ledger that replays an old log differently is worse than a slow one, so it went.
- **Waiting for any follower that is behind.** Not built: one slow disk would then set the pace of the whole cluster, which a majority exists to prevent. So the
  others wait only for one that applies at least 5,000 revisions a second, and for 0.3 s from its last word.

## What is left: a starved follower

A third set of machines was slower: requests waited 0.2 to 0.9 s at the median, against 7 ms. I ran no burst there without a fault. The repairs still took at most 1.62 s there. But with the last
follower held to two cores, every version missed the two seconds in most runs. One of the two followers' machines gave most of the worse ones.

| The wait for a follower | Longest gap in s, and chains revoked |
|---|---|
| None (5f5c97e) | 3.76, 271; 7.53, 533 |
| Without end (dd6dd3f) | 5.98, 774; 1.37, 0; 2.82, 237 |
| Given up after a second (a197e53) | 7.23, 553; 2.32, 246; 2.35, 118 |
| **A turn for requests each second** (6867599) | 2.19, 48; 0.84, 0; 2.60, 415 |

Three runs each cannot rank these, so the choice rests on the reasoning above. In the bad runs nodes went between `unreachable` and `healthy` for ten seconds. I guessed that
pulses were queueing behind entries, and that the follower was too slow to count as catching up. So I built both cures (86d9ba3): apply a backlog in slices of 20 ms, and judge
the lag by time. On one machine, with the follower pinned for the whole burst, one run each:

| Slowest repair, s | 6867599 | With slices | And lag by time |
|---|---|---|---|
| One core | 9.0 | 6.3 | 8.5 |
| Two cores | 10.8 | 19.6 | 9.7 and 5.8 |

No gain, and both were taken back. The threads' processor times then showed what I should have looked at first. The thread that applies entries got 0.3 of a core, while
the clients' and agents' sockets took about one. That machine was also oversubscribed as a whole. I doubt that any order of work on that thread makes up for it. The next things to try
are to turn clients away at a follower that is behind, and to leave the agents with the leader then. Five controllers spread the crowd over two or three machines: with two
stalled, the trial gave 1.14 s, in one run.
