# What broke on a hundred machines

`site` had passed on one machine with its frames thinned out. Then we ran it on 108: five controllers of 8 cores, 100 machines
of 2 cores with ten agents each, and three for clients, all over TLS, with every frame flowing. The first load of 75,000 chains
worked at the first try. The burst of 20,000 changes a second then failed in three different ways, one after another. None of them
could be seen on loopback.

## 1. The flood pushed the agents out

The 10 s scenario took 32 s, with 3,460 puts refused as `path_unhealthy` and 12,915 chains displaced, though nothing had failed.

Each controller allowed itself 8,192 commands in flight. I had picked that to keep a slow disk busy, and thought of it as a memory
bound. It is really a bound on time: every command passes through every controller's one thread, so five times 8,192 is well over
a second of work in front of an agent's pulse. Agents gave up after 300 ms and went elsewhere. Each arrival cost a scan of the whole
ledger. Their nodes became `unreachable`, which displaced every chain that was still installing, which made more commands.

| Change | Effect |
|---|---|
| 768 commands in flight for the whole cluster; a flood waits in front of the planner instead | No false refusals; 528 displaced |
| An agent's table is found through the index of links, and joins are spaced by the ledger's size | (made together with the above) |
| A request that waits for a doubted part is woken by the verdict, not planned again every 50 ms | (the same) |

I did not try other sizes of window. Its price is that with a 40 ms commit the cluster tops out near 19,000 a second.

## 2. The client was measuring itself

The wait was still 16 s at the median, and the controllers were 20% busy. Whenever requests queued, `replay` opened more
connections, up to 5,120. These hosts' OpenSSL configuration prefers P-384, so each handshake cost 3 ms of its one thread: 15 s in
all. We leave the choice of curve to the host, since it is a policy of whoever runs it, and paced the connections instead. The median
fell to 2.5 s, with the client's thread full at about 14,000 requests a second. Four clients, each with a quarter of the chain ids,
brought it to 46 ms.

The pacing had a bug of its own: with the healthy controllers' connections all busy, requests went to the one that was cut off, and
more than half were sent twice. They now wait.

## 3. A stalled follower's agents moved as a herd

One run in three melted down: 29,000 false refusals. Pausing a follower for one second at the peak reproduced it.

| Version | Nodes `unreachable` at worst | Puts refused as `path_unhealthy` | Displaced for over 2 s |
|---|---|---|---|
| Agents take their own order of controllers; tables are made 1,300 nodes at a time | 17,003 | 5,365 | 6,664 |
| Also: handshakes 3 ms apart, skipping those that have hung up; agents give the next controller 600 ms | none seen | 0, and 15 in a second run | 0 |

My first guess was the tables: 340 of them at once is a 300 ms stall. Fixing only that changed little. The threads' CPU times showed the
larger cause. Handshakes run on the threads that also carry the established agents' pulses, so a crowd of newcomers starved those, who left
and became the next crowd. The two parts of the second version were not measured apart. What was committed gave 600 ms to every try after
the loss; the runs above gave 600 and then 900.

## What is left

The busiest agents' machines use 80% of their two cores before the burst begins, and some lose a fifth of their time to other tenants.
During the burst they stall, which shows as a few hundred false suspicions and as `host_lag` misses. The second grants that those
suspicions cause are also why a few puts find no room. We wanted 4 cores each, and could not get that many machines.

A window in commands is a stand-in for what matters, which is the delay on the slowest serving controller. A follower that was
permanently slower than the leader lost its agents rather than slowing the cluster. [That came later](agents-herd.md), with the rest of the herd.

## With four cores each

Later we had the larger machines, and the faster controllers. On the small ones the present version of that day had a p99 of 176 to 206 ms and kept only
99.858% of its cycles, while the baseline collapsed, with medians of 19 to 34 s. Now `host_lag` is gone for both, and the baseline survives
(`first-figures.md`). So the collapse had needed starved agents, and our gain there was smaller than it had looked.

The tail is still far from 50 ms. The clients whose p99 was near a second had each sent about 760 requests again, and the others at most 96. The
same runs show `running` after 0.1 s at one client and 2.4 s at its neighbour, so their event streams lag: each follows all five controllers,
through a tunnel. We suspect that those streams starve the requests, and did not test it. The next run should give each client one stream.

A watcher also misled us. It had followed the leader that was cut off, and so saw the revocations 3.2 to 3.8 s after the fault. The new leader's log has
the verdicts within 1.4 s, and the sinks' longest gap was 1.1 s. That new leader was the controller with the slow disk, which cost nothing that we could see.

## The site once more

Five controllers of 8 cores, 100 machines of 2 cores with 1,000 agents, and four clients, with TLS and a tenth of the frames. Each row is one burst on a fresh cluster, started with `bench/machines.py`.
The faults are a pause of the leader for 2.5 s, and a follower's disk held to 200 operations a second. The last two rows had a somewhat later build, and other machines.

| MTU | Case | The slowest client's p50 and p99 to `admitted`, ms |
|---|---|---|
| 1,500 | One client follows the events | 26 and 206 |
| 1,500 | None does | 49 and 247 |
| 1,500 | The faults | Not done 10 s after its end; at least seven changes of leader |
| 60,000 | No fault | 30 and 125 |
| 60,000 | The faults | 52 and 318; one change of leader, to the slow disk |

The aim of 50 ms is missed with either size. The `controller` thread was 62 to 80% busy, and each of the tunnel's two processes 53 to 76% of a core. In both runs whose logs I read, all controllers also wrote a snapshot of 128 MB at the same entry, in the burst, for 1.4 to 2.7 s.
I did not separate those three. Snapshots at different entries would be the cheapest thing to try.

With small packets the faults still melt the cluster down. Connections between controllers timed out, the threads for agents were nearly twice as busy as in the plain burst, and no leader lasted more than about 3 s. I believe that agents
move to each new leader while the followers have no offer, and that their tables then crowd out its heartbeats. I did not trace it. Pacing tables by what the agents have acknowledged would not depend on the network's speed.

## Races between controllers

Followers plan blind to each other's proposals, and a tight packer picks the same best gap everywhere. The usual remedy, to plan again
after losing in the log, costs a round trip each time and can starve a request. Here the leader checks each proposal against a picture
that has everything before it in log order, and replans a loser on the spot. In the runs without a fault or a meltdown a follower saw 3 or 4 of about 50,000
plans come back from the log. The work has moved to the leader's thread, which was 65% busy where the followers' were 45%.
