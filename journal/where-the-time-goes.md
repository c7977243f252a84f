# Where the time goes

This page gets one section for each run of the main job at full size. The main job is to keep as many chains as possible on time on a live campus, while chains are added, moved and retired and while servers fail.

## Release 0.6.0 (4665c882)

Two independent testers, both models, took these figures. We did not repeat the runs. **None is of the plant as users own it,** since 0.6.0 cannot load that: with hosted devices it holds 48% of the campus, and a live load gave up after 41 s.

| Run | Machines | Plant | What it leaves out |
|---|---|---|---|
| Separate machines | 104 virtual ones: three controllers and a client with 8 cores each, and 100 of 4 cores for the agents | 658 servers, 1,495 switches, 15,688 chains, 550,000 simulated frames a second, TLS | Hosted devices and real frames. Each case ran once. The median machine lost a tenth of its time to other tenants, and a tunnel carried the packets, so the times are pessimistic. |
| One machine | 12 cores, at times shared | 992 servers, 1,991 passive switches, 14,993 chains, TLS | Frames: its 1,000 agents were light ones. |

### How long it took, beside the limit

| Job | Run | Took | Limit | How the limit is counted |
|---|---|---|---|---|
| Load, passive switches | Separate | **Collapsed** at 3,051 chains for 85 s, and at 13,576 for over five minutes | 11 s | The 259 core-seconds that `schedule` plans for, over 24 cores. At the cost of a plan with agent switches it is 0.2 s. |
| Load, agent switches | Separate | 6.9 s | 0.2 s | 0.3 ms of planning for each chain, over 24 cores |
| Load, passive switches | One | 6.7 to 11.7 s in nine runs | 1.4 s | 15,000 searches of 0.57 ms over 12 cores, and 0.7 s to apply them |
| A room of 47 servers and the leader fail, agent switches | Separate | 2.64 s; 503 of 1,417 chains were past the 2 s | 0.4 s | Detection on hosts that are behind (0.3 s), planning and one commit |
| A room fails in a changeover, passive switches | One | 1.88; 2.68; 3.43; 3.53 s | 0.95 s | The final verdict at 0.9 s, and one entry. The searches fit before it. |
| One device is added | One | Decisions wait 0.58 to 0.97 s. At 76,000 chains no leader lasts. | 4 ms | One commit, since no grant changes |
| All controllers restart as five servers fail | One | 4.76; 5.24 s | 1.6 s | Inferred: election 0.3, handshakes 0.25, verdict 0.9, repair 0.15 |
| A single put, agent switches | Separate | 22 ms, and 229 ms at p99 | 5 ms | One plan and one commit |
| A single put, passive switches, 48 clients | Separate | 84 ms, and 2.0 s at p99 | | |

### Phases

Seconds from the start until half, 90% and all of the chains had passed. The testers timed chains and not machines, since a chain is the unit of work here.

| Separate machines, agent switches | Chains | 50% | 90% | Last | Tail |
|---|---|---|---|---|---|
| Load: admitted | 15,640 | 3.1 | 5.7 | 6.3 | 0.6 |
| Load: running | | 3.4 | 5.8 | 6.9 | 1.1 |
| A rack of 8 servers: displaced | 114 | 0.31 | 0.34 | 0.34 | 0 |
| The rack: running again | | 0.71 | 1.25 | 1.79 | 0.54 |
| A room and the leader: displaced | 1,417 | 0.31 | 0.44 | 0.45 | 0.01 |
| That room: running again | | 1.94 | 2.30 | 2.64 | 0.34 |
| The largest room, of 160 servers: displaced | 3,668 | 0.44 | 0.71 | 0.72 | 0.01 |
| That room: running again | 98 | 0.83 | 0.87 | 0.94 | 0.07 |
| That room: revoked, where `schedule` revokes none | 3,570 | 1.97 | 2.26 | 2.28 | 0.02 |

| One machine, passive switches | Load (median run) | Hosted load, until it gave up | Room in a changeover (worst run) | Restart (worst run) |
|---|---|---|---|---|
| Detected | | | 0.05 / 0.06 / 0.13 | |
| Verdict committed | | | 0.33 / 0.33 / 0.33 | 5.12 / 5.12 / 5.12 |
| Planned | 2.84 / 4.69 / 8.48 | 6.06 / 29.7 / 40.9 | 1.73 / 2.07 / 3.44 | 5.19 / 5.19 / 5.19 |
| Applied | 2.85 / 4.70 / 8.48 | 6.06 / 29.7 / 40.9 | 1.74 / 2.08 / 3.44 | 5.21 / 5.21 / 5.21 |
| Running | 2.89 / 4.75 / 8.50 | 6.07 / 29.7 / 40.9 | 1.71 / 2.09 / 3.53 | 5.23 / 5.24 / 5.24 |

All that follows the plan takes about 0.1 s or less. So the log, the feed and the agents are not where a load or a repair spends its time.

### What the machines did

| Separate machines, up to the 90% | The leader's 8 cores computed | Its busiest threads, in cores | Its disk was busy | It sent, Mbit/s | The median agents' machine computed |
|---|---|---|---|---|---|
| Load | 47% | Background planners 0.94, admission 0.50, `controller` 0.47 | 27% | 35 | 14% |
| The rack | 27% | Repair planners 0.75, `controller` 0.24 | 11% | 25 | 17% |
| A room and the leader | 39% | Repair planners 0.84, `controller` 0.39 | 11% | 52 | 17% |
| The largest room | 37% | Repair planners 0.88, `controller` 0.41 | 7% | 48 | 14% |
| Collapsed, passive switches | | `controller` 0.76 to 0.99, on all three | | Two controllers each took in 480 | |

| One machine | Computing | Waiting for a core | The rest |
|---|---|---|---|
| Load, all controllers | 55 core-seconds: 22 for searches, and 10 to copy bookings to the planners | 43 s | The cores were 36% idle. Syncs took 3 s. |
| Room, six planners | 24% | 13% | 63% waiting for the round's slowest group, the merge or a commit |
| Room, `controller` | 34%, two fifths of it judging | 24% | Syncs took 0.35 s, on another thread. |
| Restart, `controller` | 45%, over a quarter of it choosing probes | 28% | The roll call |

### Why the last were last

| Job | Cause | Kind |
|---|---|---|
| The collapse | A controller that answers late is sent a hundred times as much, as relayed reports. One thread reads them all, in the queue that also has the log. | Work that feeds itself |
| Load | A batch with a refusal tries order after order on one thread, so 15,000 chains take 34,000 searches. The last wait 3 to 5 s behind it. | Waiting for others |
| Hosted load | Refusals take 70% of the search time, and one batch took 34 s. They come from ports that earlier chains have closed with a short `queue_us`. | More work |
| Room, one machine | There are 18 to 31 rounds, and each waits for its slowest group. After 2.3 s only a few chains of the changeover remain, whose revocation waits for their drains. | Waiting for others |
| Rack and rooms, separate machines | Graphs of six cameras and batched chains came last, behind less than one core of planning. Why those is not traced. | Waiting for one planner |
| The 3,570 revocations | Inferred: hundreds of links were `degraded` by the tunnel's delays, and a repair could not take one. | A wrong rule |

### What we chose from it

The machines mostly waited, and where one was busy it was a single thread with work that need not exist. So more cores or planners gain little: 24 planners settled a room in 1.11 to 1.69 s, and six in 1.30 to 1.73. In this order:

1. **Ports whose delay follows their load.** Closed ports cost the hosted campus 7,053 of its chains, and make its plans slow.
2. **Controllers that get no more work for being slow.** While they are collapsed, nothing else counts.
3. **Bytes off the carrier's one thread.** Its default limit costs the campus 6,341 attached chains.
4. **Frames that use their slack.** Under brief stalls a plain batcher holds 36 to 38 cameras on a lane, and 0.6.0 holds 4 to 12.
5. **Repairs planned ahead,** in place of rounds that wait for each other.

## With port levels (affabb3c)

**The hosted campus now fits and loads, but a lost room takes 12 to 14 s, and most of its chains are revoked.** This commit has [port levels](port-levels.md), [`assign`](assign.md) and [lighter heartbeats](heartbeats-under-load.md). It does not yet start frames early.

It ran alternately with 0.6.0 on one idle virtual machine of 32 cores. Semicolons separate three seeds of the campus that nobody tuned to, and each ran once.
They have 1,038; 995; 1,014 servers, about 2,000 switches, and 15,829; 15,216; 15,604 chains. The scripts are the testers' generator and a driver around `bench/scale`, and are not in the repository.

| Live run | Plant | Its 1,000 agents | What it leaves out |
|---|---|---|---|
| Assigned | Passive switches with two classes. Hosts, trees and classes are from `assign --hosts 3`. | The real cores, in 16 processes | Attached programs, and so `carry_mbps`. Frames are simulated, on 1% of the chains. |
| Hosted by hand | One class and one tree. A device has a host in its own room and one next door. | Light | All frames, probes and keep-alives |
| No hosts | Passive switches with one class. Each device has an agent. | Light | The same |

Each had three controllers with TLS and `--planners 6`. Times are when a client read the event. A room loses its 77; 104; 77 servers silently during a changeover, and keeps its switches.
**No live run had attached chains,** since these agents have no programs. Light agents could not serve for a hosted room: in a small rehearsal, no repair ever started with them.

### Chains held

These are from `schedule`, with all chains attached. Up to 39 runs shared the cores, some of them with a build, so their times are pessimistic.

| Plant | `carry_mbps` | 0.6.0 | Now | A plan now, mean ms |
|---|---|---|---|---|
| Agent switches | Default | 348; 325; 337 | The same | 1.1 to 1.2 |
| Agent switches | Lifted | 15,761; 15,151; 15,537 | The same | 0.6 |
| Hosted by hand | Default | No answer in 340 s | 11,866; and twice no answer in 200 s | 11.9 |
| Hosted by hand | Lifted | No answer in 340 s | 13,536; 13,794; 13,803 | 5.5 to 6.9 |
| The same, with the small class declared | Lifted | | 14,153; 14,404; 14,550 | 3.1 to 3.6 |
| The same, with trees and classes from `assign` | Lifted | | 15,809; 15,202; 15,561 | 2.4 to 2.9 |
| Hosts and trees from `assign`, one class | Lifted | | 15,638; 15,030; 15,362 | 2.7 to 4.0 |
| **All from `assign`, two classes** | Lifted | | **15,815; 15,204; 15,581** | 1.7 to 2.3 |
| **The same** | **Default** | | **No answer in 200 s** | |

With the limit lifted, the assigned campus holds 100.3% of what agent switches hold, and the one hosted by hand 86 to 91%. **What the assigned campus holds by default is not known.**
The assigned campus took `schedule` 86 to 144 s, against 14 to 16 s with agent switches. With two classes a run takes 2.5 to 4.3 times the sum of its plans, and with one class at most 1.5 times. We did not trace that.

A smaller campus does answer: `generate --topology campus --edge-nodes 400 --hosted --attached --seed 9001`, on b2728ca8. Of 6,000 chains it holds 5,852 as generated, and **4,566 with the default `carry_mbps`**, at 7.6 ms a plan.
The first run took 14 s for 1.7 s of plans, and its profile is that of searches. So the rest probably goes into explaining its 148 refusals, at 80 ms each.

### How long it took, beside the limit

| Job | 0.6.0 | Now | Limit | How the limit is counted |
|---|---|---|---|---|
| Load, assigned | | **42.0**; 15.8; 13.8 s | 1.8 s | Up to 35 core-seconds of plans in `schedule` over 32 cores, and the first section's 0.7 s to apply them |
| Load, hosted by hand: running when we stopped it at 30 s | 2,603; 3,229; 2,968 | 11,201; 11,902; 10,832 | 4.1 s | The same, with 108 core-seconds |
| Load, no hosts | 7.5; 6.2; 7.1 s | **11.6**; 6.2; **11.3** s | 1.0 s | The first section's searches, over 32 cores |
| A room, assigned | | **13.8; 12.4; 12.3 s** | 0.95 s | The final verdict and one entry, as in the first section |
| A room, no hosts | 5.2; 5.0; 5.1 s | **8.5**; 5.0; **7.5** s | 0.95 s | The same |

### Phases

Seconds until half, 90% and all of the chains had passed. In every load, `running` followed `admitted` by 0.1 s or less at each of these marks. No run had an election.

| | Chains | First seed | Second | Third |
|---|---|---|---|---|
| Load, assigned: running | 15,806; 15,207; 15,578 | 3.3 / 10.2 / 42.0 | 3.4 / 10.3 / 15.8 | 3.3 / 9.7 / 13.8 |
| Load, no hosts, 0.6.0 | 15,661; 15,162; 15,473 | 1.9 / 3.7 / 7.5 | 1.7 / 3.2 / 6.2 | 2.1 / 3.8 / 7.1 |
| Load, no hosts, now | 15,812; 15,210; 15,577 | 3.2 / 6.0 / 11.6 | 2.8 / 5.4 / 6.2 | 2.8 / 5.3 / 11.3 |
| Room, assigned: displaced | 1,152; 1,483; 1,260 | 0.40 / 0.40 / 0.40 | 0.43 / 0.44 / 0.44 | 0.38 / 0.43 / 0.44 |
| First given a new grant, or revoked | | 9.6 / 13.0 / 13.8 | 8.3 / 12.2 / 12.4 | 6.9 / 12.2 / 12.2 |
| Running or revoked | | 9.6 / 13.0 / 13.8 | 8.3 / 12.2 / 12.4 | 6.9 / 12.2 / 12.3 |
| Room, no hosts, 0.6.0: running or revoked | 1,093; 1,316; 1,198 | 3.0 / 3.3 / 5.2 | 1.5 / 1.7 / 5.0 | 1.8 / 2.4 / 5.1 |
| Room, no hosts, now | 1,096; 1,330; 1,213 | 2.5 / 5.6 / 8.5 | 2.4 / 2.6 / 5.0 | 2.1 / 5.6 / 7.5 |

| Room | Revoked | Chains past the 2 s |
|---|---|---|
| Assigned | **877; 1,168; 966,** or 76 to 79% | 888; 1,305; 1,131 |
| No hosts, 0.6.0 | 457; 960; 481 | 811; 64; 438 |
| No hosts, now | 183; **1,083**; 95 | 749; **1,173; 762** |

We did not ask `schedule` how many of them had to go. The rooms of 0.6.0 are slower here than in the first section, which had another seed, and timed inside the controllers.

### What the machines did

Cores in use, up to the 90%. Each kind of planner is summed over its threads. Disks and bytes sent were not measured.

| | The leader | Its busiest threads | All three controllers | The machine was idle |
|---|---|---|---|---|
| Load, assigned | 4.4 to 4.6 | Background planners 1.4 to 1.5, repair 0.9 to 1.1, admission 0.8 | 13 to 14 | 28 to 34% |
| Load, hosted by hand, 0.6.0 | 2.4 to 2.7 | Background 1.5 to 1.8 | 8 | 71 to 72% |
| The same, now | 3.3 to 3.7 | Background 1.7 to 2.0 | 10 to 11 | 61 to 64% |
| Load, no hosts, 0.6.0 | 4.0 to 4.4 | Background 1.3 to 1.6, `controller` 0.5, repair at most 0.7 | 12 to 13 | 54 to 56% |
| The same, now | 6.2 to 6.5 | **Repair 2.0 to 2.2,** background 1.7, admission 0.9 to 1.0 | 18 to 19 | 34 to 37% |
| Room, assigned | 6.0 to 6.8 | Repair 3.2 to 4.0, admission 1.5 to 1.7, `controller` 0.6 | | |
| Room, no hosts, 0.6.0 | 4.2 to 5.5 | Repair 2.3 to 3.0, admission 0.9 to 1.5 | | |
| The same, now | 5.5 to 6.3 | Repair 2.7 to 3.4, admission 1.3 to 1.8 | | |

In a room, the leader's threads together waited for a core for 0.3 to 1.0 s in each second, and in an assigned load for 1.6 to 1.8.
In the assigned rooms, 0.5% of the agents' polls were over 10 ms late, and the worst 55 ms.

### Why the last were last

No profile was taken, so the causes are inferred from the threads and the events.

| Job | What we saw | Likely cause | Kind |
|---|---|---|---|
| Load, assigned | In the worst tail of 32 s, the busiest kind of thread took 1.2 cores in all three controllers together. Only 23 chains were not admitted. | As before, a batch with a refusal tries order after order on one thread. | Waiting for others |
| Load, hosted by hand | The background planners took 5.6 to 5.9 cores at the end, and most of the machine was idle. | Refusals, on the few threads that may plan them | More work |
| Load, no hosts | The repair planners take two cores, though nothing has failed. | Each follows every booking, and a booking now moves levels. | More work |
| Room, assigned | All are displaced by 0.44 s, and run almost as soon as they are planned. The repair planners spend 39 to 50 core-seconds, or over 30 ms a chain. Of the last 50, all were camera streams, and 50; 17; 40 were revoked. | Searches that find nothing, for each set of hosts | More work |

### What to do next

1. **Find why a hosted room revokes three chains in four.** Compare it with `schedule`. The fault may be in the repair, or in spare hosts that have no room.
2. **Bound a repair's searches, or plan them ahead.** Even spread over all 32 cores, today's work would take 1.2 to 1.6 s.
3. **Make refusals cheap.** They probably make the loads' tails, and keep us from knowing what the default `carry_mbps` holds.
4. **Work a booking's levels out once,** and not in each planner. Up to the 90%, the load without hosts takes 1.4 to 1.7 times as long as in 0.6.0.
5. **Give the rig's agents programs,** so that a live campus can have attached chains.

### The steelworks

`hollowmere bench --seed 8377` ran in the same turns. A second series on another idle machine compared 0.6.0 with 2a8b271f, which also starts frames early. All checks passed in all twelve runs, and no chain was revoked.

| Figure | 0.6.0 | affabb3c | 0.6.0, second series | 2a8b271f |
|---|---|---|---|---|
| Chains held, tree | 4,492; 4,496; 4,522 | 4,497; 4,524; 4,503 | 4,501; 4,509; 4,498 | 4,482; 4,506; 4,496 |
| Ring | 1,151; 1,155; 1,156 | 1,153; 1,165; 1,154 | 1,151; 1,158; 1,158 | 1,146; 1,155; 1,151 |
| Line | 1,161; 1,149; 1,146 | 1,150; 1,153; 1,153 | 1,155; 1,155; 1,149 | 1,153; 1,156; 1,153 |
| Outage p99 in ms, one node | 80; 80; 80 | 80; 90; 80 | 80; 80; 80 | 80; 80; 80 |
| Eight nodes and the leader | 110; 110; 120 | 110; 120; 100 | 120; 110; 120 | 110; 110; 110 |
| A switch | 140; 140; 130 | 140; 140; 130 | 130; 140; 140 | 130; 140; 140 |
| Forty nodes | 160; 140; 150 | 150; 150; 150 | 160; 140; 160 | 150; 160; 150 |
| Median wait for `admitted`, ms | 2.17; 1.95; 2.07 | 1.96; 2.00; 2.10 | 1.96; 1.74; 1.99 | 1.99; 2.01; 1.81 |
| Median wait for `running`, ms | 4.94; 4.45; 5.02 | 5.24; 4.65; 4.81 | 4.71; 4.80; 4.93 | 4.82; 4.91; 4.27 |
| Decisions a second | 21,466; 24,369; 24,477 | 23,961; 23,081; 24,884 | 24,892; 25,242; 23,737 | 24,629; 23,154; 25,417 |
| Their p99, ms | 64; 55; 51 | 50; **111**; 55 | 76; 56; 60 | **94; 112**; 53 |
| Refused | 3; 2; 9 | 0; 7; 7 | 2; 3; 6 | 8; 5; 2 |

**Under saturation the p99 was 94 to 112 ms in three of six runs, where 0.6.0 never passed 76.** We did not trace it. Every other median lies within the six runs of 0.6.0.

## With repairs in one pass (c4b144aa)

**A lost room of the hosted campus now settles within two seconds, and the load takes 5 to 8 s. It still loses 26 to 68% of the room's chains, and the steelworks' outage for one node has grown from 80 to 140 ms.**
This commit has [booked processor time](processor-time.md), [cheap refusals](hosted-plans.md), [repairs in one pass](crowds.md) and [a judge on its own thread](the-judge-rests.md). *Before* is 760662f7, which has none of them. We did not measure what each gains by itself.

The two ran alternately on an idle virtual machine of 32 cores, and each ran its own `assign --hosts 3`. Semicolons separate new seeds, each of which ran once. The generator and the driver are like those of the last section, and are not in the repository.
Both plants have passive switches with two classes, hosted devices, and three controllers with TLS and `--planners 6`. One percent of the chains carry simulated frames.

| Plant | Servers | Chains | Agents | Attached chains |
|---|---|---|---|---|
| The campus, seeds 9411 to 9413 | 1,030; 1,000; 1,029 | 15,642; 15,939; 15,146 | The real cores, in 16 processes | **None,** so nothing is booked for real frames |
| A quarter, seeds 9421 to 9423 | 276; 261; 280 | 4,136; 4,252; 4,264 | A whole agent and a process of programs for each server | 148; 183; 156 of the smallest, with 4,000 frames a second. Stages compute nothing. |

Times are when a client read the event. A load counts from its first event, which came 1.0 to 1.4 s after `replay` started. A room's 104; 65; 87 servers are paused 2 s into a changeover, and it keeps its switches.

### How long it took, beside the limit

| The campus | Before | Now | Limit | How the limit is counted |
|---|---|---|---|---|
| Load | **Gave up after 42 s;** 32.6; 11.1 s | 7.8; 7.6; 4.8 s | 0.9 s | `schedule` plans for 0.42 ms a chain, over 32 cores, and the first section's 0.7 s to apply them |
| Chains that run | 15,431; 15,921; 15,133 | 15,621; 15,925; 15,134 | | |
| A room | 11.2; 8.9; 7.6 s | **1.79; 1.61; 1.86 s** | 0.95 s | The final verdict and one entry |
| Chains out | 1,355; 990; 1,242 | 1,418; 1,076; 1,260 | | |
| Past the 2 s | 1,199; 681; 1,097 | None | | |
| Revoked | 935; 510; 985, or 69; 52; 79% | 547; 276; 851, or **39; 26; 68%** | | `schedule` revokes 747; 303; 884 with the same hosts. That is a yardstick, and no bound. |
| `assign`, three at once | 16; 15; 17 s | **25; 23; 27 s** | | |

No run of the campus had an election or a false alarm.

### Phases

Seconds until half, 90% and all of the chains had passed.

| The campus | First seed | Second | Third |
|---|---|---|---|
| Load, before: running | 3.4 / 12.0 / gave up | 2.6 / 10.3 / 32.6 | 2.2 / 7.9 / 11.1 |
| Load, now | 2.2 / 4.5 / 7.8 | 2.0 / 4.5 / 7.6 | 1.9 / 4.0 / 4.8 |
| Room, before: running or revoked | 6.9 / 9.8 / 11.2 | 6.0 / 8.8 / 8.9 | 5.7 / 7.4 / 7.6 |
| Room, now: displaced | 0.40 / 0.41 / 0.41 | 0.39 / 0.39 / 0.39 | 0.38 / 0.38 / 0.38 |
| Running again | 1.24 / 1.33 / 1.79 | 0.97 / 1.00 / 1.61 | 0.91 / 1.43 / 1.86 |
| Revoked | 1.57 / 1.57 / 1.64 | 1.57 / 1.57 / 1.57 | 1.58 / 1.58 / 1.64 |
| Running or revoked | 1.24 / 1.57 / 1.79 | 0.97 / 1.57 / 1.61 | 1.58 / 1.58 / 1.86 |

### What the machine did

Cores in use, up to the 90%. Disks, bytes sent and waits for a core were not measured. In the rooms, up to 0.9% of the agents' polls were over 10 ms late, and the worst 75 ms.

| The campus | The leader | Its busiest threads | All three controllers | The machine was idle |
|---|---|---|---|---|
| Load, before | 4.0 to 4.4 | Background planners 1.5, repair 0.7 to 0.8, admission 0.7 to 0.9 | 12 to 13 | 32 to 34% |
| Load, now | 5.4 to 6.0 | **Repair 1.7 to 1.9,** background 1.3 to 1.4, admission 0.7 to 0.8, `controller` 0.5 to 0.6 | 16 to 18 | 16 to 21% |
| Room, before | 5.5 to 6.0 | Repair 2.6 to 3.4, admission 1.7 to 1.9, `controller` 0.5 | 11 to 12 | 40 to 41% |
| Room, now | 5.6 to 6.2 | Repair 2.3 to 3.0, admission 0.9 to 1.6 | 12 to 15 | 25 to 37% |

Up to that mark the repair planners take about 4 core-seconds for a room, where they took 23 to 31.

### Why the last were last

No profile was taken, so the causes are inferred from the threads and the events.

| Job | What we saw | Likely cause | Kind |
|---|---|---|---|
| Load, up to the 90% | The repair planners are the busiest threads, though nothing has failed. | Each follows every booking. | More work |
| Load, tail | In two seeds it lasts over 3 s, while all controllers take 5 to 6 cores and the machine is 57 to 60% idle. Only 21 and 14 chains are refused. | Batches with a refusal, on the few background planners | Waiting for others |
| Room | Of the last 50, 49; 49; 44 were revoked, and most were camera streams. None was revoked for want of a search. | A chain without a place waits for the fixed end at 1.5 s. | Waiting for a timer |

### With whole agents and attached chains

**One machine cannot carry the campus so.** Its 1,030 whole agents and their programs took 74% of the cores before any chain was put, and in one try no chain was admitted in 35 s.
The quarter takes 15% at rest, but fills the machine once it is loaded: 1 to 10% was idle, and the controllers had at most 7 cores. We did not trace what the agents and programs spent the rest on. **So these are figures of an overloaded machine.**
The programs of both sides were built with today's SDK.

| A quarter | Before | Now |
|---|---|---|
| Load: running | 1,054; 568; 1,116 when we stopped it at 25 s | 4,132; 4,239; 4,250, with all attached chains |
| Seconds until half, 90% and all | | 1.3 / 3.0 / 3.7; 2.6 / 14.6 / **20.5**; 1.3 / 3.1 / 7.4 |
| Further terms of the controllers | 5; 6; 9 | 0; **4**; 0 |
| Healthy chains displaced in the load | 0; 12; 6 | 0; **5**; 0 |
| A room of 27; 47; 42 servers: chains out | No repair was seen | 514; 892; 831 |
| Seconds until they run or are revoked | | 1.23 / 1.62 / **2.14**; 1.61 / 1.61 / 1.95; 1.52 / 2.01 / **2.83** |
| Past the 2 s | | **2**; 0; **92** |
| Revoked | | 36; 617; 38, of which the last had 21 that were never searched |
| Turns at the sinks that had a result, over the whole run | 3 to 10% | 97; 76; 96% |

No sink got a wrong result, or one out of order.

### The steelworks

`hollowmere bench --seed 8377` ran in the same turns as the quarter. All checks passed in all six runs, and no chain was revoked. The host withheld processor time during the first turn before.

| Figure | Before | Now |
|---|---|---|
| Chains held, tree | 4,509; 4,511; 4,494 | 4,495; 4,510; 4,525 |
| Ring | 1,153; 1,154; 1,158 | 1,153; 1,143; 1,161 |
| Line | 1,152; 1,149; 1,160 | 1,155; 1,149; 1,150 |
| Outage p99 in ms, one node | 80; 80; 80 | **130; 140; 140** |
| Eight nodes and the leader | 110; 120; 120 | 110; 110; 100 |
| A switch | 150; 130; 140 | 140; 140; 130 |
| Forty nodes | 350; 150; 150 | 140; 130; 130 |
| Wait for `admitted` in ms, median | 3.07; 1.97; 2.01 | 2.14; 2.15; 1.97 |
| p99 | 8.4; 3.4; 3.6 | 4.3; 3.8; 4.0 |
| Wait for `running`, median | 5.33; 4.34; 4.71 | 4.68; 4.46; 4.82 |
| Decisions a second | 20,837; 25,147; 23,691 | 23,272; 24,694; 25,704 |
| Their p99, ms | 52; 89; 114 | 80; 53; 47 |
| Refused | 3; 0; 7 | 8; 7; 12 |

**One node's outage is 50 to 60 ms longer in every run.** That is the step from 44 to 100 ms by which the leader [waits longer for 5 s after a stall](a-stall-warns-of-others.md), and this failure is the first after the load. We did not trace it.

### 15,000 light agents

`bench/scale/agents.py DIR --controller-cores 0-6/7-13/14-20 --swarm-cores 21-31 up load fail:edges=40:follower-power sleep:4 cost`. **The two sides ran on different machines, and not alternately.** The host withheld 33 and 46 s of processor time from today's runs, and 5 and 2 s from those before.
A third run before was stopped after 110 s, which included making the certificates. Earlier runs had taken 4.7; 4.1; 4.3 cores on the follower.

| | Before | Now |
|---|---|---|
| Until all agents have their tables, s | 35.8; 12.3 | 17.8; **not within 60** |
| Slowest repair when 40 nodes and a follower fall silent, s | 0.83; 0.77 | 0.89; **1.84** |
| The follower's cores at rest after that; the aim is 1.5 | 3.9; 3.9 | **4.3; never at rest** |
| Of which the threads that read the agents' beats | 3.6; 3.6 | 4.2 |
| The leader's cores | 1.1; 1.1 | 1.2 |

**The resting judge gains nothing here,** since reading the beats is nearly all of the cost.
In the second run the agents never all connected. At its end 5,617 of 75,000 chains ran, and each controller took 6 cores, a third of them for handshakes. We did not trace it.

### What to do next

1. **Get the 80 ms back.** First see whether the load itself arms the longer wait.
2. **Run whole agents on separate machines,** and profile a loaded one. Only that can show the campus with attached chains.
3. **Find what the revoked chains lack.** `schedule` has no clock and revokes more, so time is probably no longer the cause.
4. **Spare the repair planners the bookings of a load,** and spread its last refusals over more threads.

## The hosted campus on separate machines

**The question, written before the run.** One machine cannot carry the campus's 1,000 whole agents. With passive switches, hosted devices, real programs and default settings,
does it start all together, load, and run ten minutes of changeovers and faults with no lapse? What do its sinks hear, and where does the time go? Does it also start with an agent on every switch?
A tenth of the campus runs first, to show what the network between the machines costs.

**It starts in 2.5 s, loads in 19 s, and runs its ten minutes with no wrong result and no collapse. But it misses the two seconds for a room, and 97.2% of its real frames are on time. With an agent on every switch it did not settle.**

`bench/campus/run.py` ran on 104 virtual machines: three controllers with 8 cores each, a client, and 100 machines of 4 cores for ten servers each. The plant is `generate --topology campus --edge-nodes 1000 --hosted`, with 2,140 passive switches and 15,000 chains.
Each server has a whole agent and a process of programs, with TLS and default settings. The changeover has 20 changes a second. A fault pauses servers for 12 s, and the agents simulate the loss of a switch. No device is pinged.

Of the chains, 1,327 are attached, with 79,000 frames and 4.1 GB a second. Their stages compute nothing. The others carry 850,000 simulated frames a second. The agents' machines were then half busy, and the rest was left for a lost room.

| A frame's size | 128 B | 400 B | 8 kB | 60 kB | 0.3 MB | 1.6 MB | 5 MB | 12 MB | 25 MB |
|---|---|---|---|---|---|---|---|---|---|
| Chains attached | 46 | 259 | 365 | 560 | 29 | 16 | 13 | 10 | 29 |
| Of | 1,235 | 2,486 | 1,503 | 2,239 | 1,791 | 1,490 | 1,815 | 1,229 | 1,212 |

**These machines break the plant's declarations.** A tunnel in user space carries the packets, with a round trip of 2 ms where the plant declares microseconds. Over 100 s the median machine lost 2% of its time to other tenants, and the worst 37%.
For seconds at a time a machine lost two thirds, and its packets then came 300 ms late. So about 400 ways were degraded at any time, and failures were found after 0.35 s and not 0.06. Times are those at which a client read the event, by clocks that agree within tens of milliseconds.

### Three runs

Each had a new seed and new machines, and ran once. The second had 6 cores for ten servers, which made its hosts no quieter. Much else changed between them, so the gains are not those of the named fixes alone.

| | 1bbe3330, 385 s | 14a90f6f, 275 s | 8914a03f, 600 s | Limit | How the limit is counted |
|---|---|---|---|---|---|
| Until all agents are healthy, s | 2.5 | 2.5 | 2.5 | 0.4 | 3,000 handshakes of 3 ms, over 24 cores |
| Load: until all run, s | 17.7 | 30.4 | **19.5** | 0.8 | `schedule` plans for 0.19 ms a chain, over 24 cores, and 0.7 s to apply them |
| A room: until 90% of those that get a place run, s | 5.9 | 5.2 | 1.4 | 0.4 | Detection on hosts that are behind, and one entry |
| Until the last is revoked, s | 7.0 | 6.3 | **2.5** | 0.95 | The final verdict and one entry |
| Longest time with no answer while a majority ran, s | 8.6 | 3.5 | 0.7 | | |
| Real frames on time, with no fault | 93.5% | 96.2% | **97.2%** | | |
| Times that a running chain had no result for 20 s | 67 | 1 | **26** | | |
| Agents that died | 0 | 22 | 0 | | |

The runs led to four fixes: [the leader's rechecks](bugs/n2760-a-recheck-for-each-lost-race.md), [escapes in a loop](bugs/n2761-escapes-in-a-loop.md), [running with no result](bugs/n2762-running-without-a-result.md) and [agents that died](bugs/n2763-agents-die-after-a-stall.md).
All that follows is of the third run.

### Phases

Seconds until half, 90% and all of the chains had passed. The load admitted 14,623 chains in 5.3 / 13.2 / 15.4 s, where `schedule` admits 14,627. They ran after 5.4 / 13.4 / 19.5 s, but for one.

| Fault | Chains on it | Displaced | Running again | Revoked | When | Past 2 s |
|---|---|---|---|---|---|---|
| A server | 18 | 0.35 | 0.46 / 0.49 / 0.50 | 0 | | 0 |
| A rack | 152 | 0.35 | 0.49 / 1.14 / **3.91** | 57 | 1.58 / 1.59 / 1.59 | 1 |
| A room of 50 servers | 877 | 0.49 | 0.82 / 1.39 / **4.23** | 383 | 1.57 / **2.46** / 2.46 | **119** |
| A room and the leader | 917 | 0.54 to 0.68 | **2.06** / 3.11 / 5.41 | 344 | **2.58** / 3.22 / 5.44 | **659** |
| Two rooms, 0.5 s apart, from the first | 1,785 | 1.21 at most | **2.09** / 2.73 / 9.31 | 722 | **3.20** / 4.22 / 4.72 | **1,068** |
| A core switch, with the default trees | 561 | 0.55 | 0.76 / 1.17 / 1.55 | 356 | 1.28 | 0 |
| All controllers restart as a rack fails | 245 | 3.35 | **4.63** / 4.72 / 11.22 | 32 | **4.67** | **245** |

In each of the three faults of rooms, one chain had not settled after 12 s. No read was answered for 0.6 s when the leader was paused, and for 2.3 and 2.8 s when all controllers restarted, the second time with another 0.7 s soon after. There was no other gap of half a second, and no other election.
The client began 5.6 s late. Its changes were decided after 12 ms at the median, but after **13.7 s at p99,** and one of 11,926 got no answer in 30 s. The long waits came with the faults, but also at a few other times. We did not trace them.

### What the sinks heard

No sink got wrong bytes, or a word twice or out of order. Devices changed their host 4,360 times, and no two hosts gave results for the same cycle. In 26 of those changes the next host's first result came up to 14 ms before the last one's, by two machines' clocks. That is within their error, so it proves nothing either way.
The last ledger passed `verify`, and no two controllers had different statuses at one revision.

| With no fault | On time | Misses |
|---|---|---|
| 310 million simulated frames | 99.965% | Half `lost`, and half `host_lag` |
| 28 million real frames | 97.2% | 40% `overran`, 33% `host_lag`, 25% `jitter` |

| Results at the real sinks, by period | 4 ms | 8 ms | 20 ms | 40 ms | 250 ms, of 12 MB |
|---|---|---|---|---|---|
| All | 92.8% | 97.5% | 98.6% | 98.7% | 91.6% |
| While the sink's machine lost under 2% of its time | 95.6% | 99.3% | 99.0% | 98.8% | 89.2% |

- **The hosts'.** The stages compute nothing, so they overran for want of a core, or because a server's programs share one thread, which also fills the large pictures. We did not tell those two apart.
  With no fault, chains were displaced 5,257 times, and 66 were revoked. Of the 2,651 displacements that named a server, 2,460 named one whose machine had just lost over 40% of a second. The others named a way or another part.
- **Ours (N2764).** Chains of 40 ms have over 100 ms to spare, and still lose 1.2% on quiet machines. Running chains went without a result for over 20 s 26 times, and once for 142 s. The three longest gaps began within 40 ms of a status that named a degraded way.
  We suspect a move whose new grant never passes its trial, while both grants keep to booked times that these hosts always miss. We have not confirmed it.

### What the machines did

| Up to the 90% | The leader's 8 cores | Its busiest threads, in cores | Its disk | It sent, Mbit/s | The median agents' machine |
|---|---|---|---|---|---|
| Load | 58% busy | Background planners 0.8, repair 0.6, `controller` 0.5, admission 0.5, `decider` 0.4 | 6% | 69 | 41% busy |
| The changeover, with no fault | 41% | Repair 0.7, `judge` 0.6, `controller` 0.3 | 8% | 30 | 54% |
| A room | 65% | **Repair 2.2,** `judge` 0.5, `decider` 0.5 | 8% | 51 | 53% |
| A room and the leader | 67% | Repair 1.4, admission 0.6, `decider` 0.6, `controller` 0.5 | 7% | 48 | 54% |
| All controllers restart | 79 to 82% | **Handshakes 2.0 to 2.4,** `controller` 0.8, repair 0.8 | 2% | 66 | 56% |

The tunnel and other processes that are not ours took 1 to 1.5 cores of each controller, and 105 of the agents' 400 cores. The agents took 24 cores with no chain. Loaded, their control sides took 63, their carriers 36, and the programs 8.
A loaded agent sends about 2,200 packets a second to other machines. In a profile on one machine nearly half of its time was the kernel's, and 22% was in the control side's `sendmsg`.

### Why the last were last

Only the first two runs were profiled, so these causes are inferred from the threads and the events.

| Job | What we saw | Likely cause | Kind |
|---|---|---|---|
| Load | No thread was full, and the controllers were half idle. Noise kept the judge and the repairs at work. | Few background planners, on slower cores | Waiting for others |
| A room, revocations | The repair planners were busy until the end. | Whole searches for chains that have no place | More work |
| Any fault, the very last | They ran seconds after the rest. For most faults the longest gap at a real sink was as long. | An attached chain's repair must bring a result, and its ways are degraded. | A slower network |
| Restart | Handshakes were the largest share. | 3,000 of them, beside the replay of the log | More work |

### With an agent on every switch

The same machines ran 3,140 agents, started all together, with no real frames.

| | Start | Then |
|---|---|---|
| 1bbe3330 | All were healthy after 13.5 s, with one further election. | It loaded 14,461 chains in 12.8 s. |
| 8914a03f, first try | The start was watched for only 3 s, by our mistake. | After 25 to 30 s, 2,300 to 3,100 were healthy. |
| 8914a03f, second try | 90% were healthy after 10.5 s, and all after 32.5 s, with one further election. | **Between 1,300 and 3,140 were healthy until the watch ended at 45 s.** A read took 0.5 s at the median. We got no record of a load. |

**So this start is not solved (N2765).** A controller's machine sent 20,000 to 70,000 packets a second in both builds, and the tunnel then took up to two cores. No controller was half busy as the watch ended.
In both builds each agent changed its controller over ten times. We suspect that the tunnel is full, that agents then leave a controller that answers late, and that this fills the next one's.

**The question for a fourth cluster, written before the run:** are the later build's [postcards](beats-by-postcard.md) the cause, or is it chance or something else? One machine has no such network, so it cannot tell.

**They are not needed for it: the earlier build fails too, and so does the later one without them.** The builds took turns on 104 new machines of the same sizes, with one plant and no chain. Each start was watched for 45 s, and each controller was asked once a second.
The table has one figure for each start. Bold ones collapsed. The kernel's counts at one controller confirm that no datagram came where none should.

| | First seen all healthy, s | Fewest healthy from 25 s on | A read then, median, ms |
|---|---|---|---|
| 4966e37b | 8.5; 6.5; 7.5; 2.5 | **61; 27; 22; 375** | 378; 655; 1,263; 663 |
| The same, patched to send no postcard | 7.5; 2.5; 5.5; 2.5 | **116;** 3,024; **16;** 3,119 | 742; 9; 646; 345 |
| The same, patched to send none for 5 s after a late or missing reply | 20.5 | **15** | 298 |
| 1bbe3330 | 9.5; 4.5; 4.5; 8.5 | 3,119; 2,743; **507; 382** | 12; 80; 129; 268 |

- **The agents get in, and then do not stay.** In every start some controller saw all of them healthy, and in none did all stay so. The earlier build's one good run was luck.
- **Postcards may make it worse.** Four of four starts collapsed with them, and four of eight without. Chance alone gives that one time in seven. The later build's collapses were also deeper and its reads slower, with postcards or without.
- **The machines differed between starts.** In both collapses without postcards on the later build, one controller's machine lost 40% of its time to other tenants. But three collapses with postcards, and one of the earlier build, came with at most 12%.
- **We still suspect the tunnel.** No controller's machine was over 62% busy from 25 s on. In every start the busiest tunnel took, with other processes that are not ours, 2.0 to 2.3 cores, and no machine sent over 60,000 packets a second. We did not measure its queues.

Neither patch was kept.

### What to do next

1. **Let agents stay with a controller when all are equally late,** and run the 3,140 again.
2. **Confirm N2764,** and let the grant that still has the frames go on late during a move.
3. **Find the changes that wait for seconds.**
4. **Let the followers search for a room's chains.** They were two thirds idle.
5. **Run on real servers.** These machines cannot show 99.9%.

## On an idle machine (f5806907)

**One node's outage is back at 80 ms, and no failure of the hosted campus took 2 s on one machine. Forty nodes are 10 ms worse, a full plant still takes up to 3 s, and this machine is given only 50 to 60 control loops.**
All runs had a virtual machine of 32 cores to themselves. Its host withheld up to 4.6 core-seconds from a run of 50 to 125 s.

### The steelworks

`hollowmere bench --seed 8377` ran alternately with 1bbe3330. All checks passed, and no chain was revoked. The host was noisiest in the first run before and the second run now.

| Figure | Before | Now | Aim |
|---|---|---|---|
| Core-seconds that the host withheld | 4.1; 0.6; 2.4 | 1.0; 4.6; 0.4 | |
| Chains held, tree | 4,500; 4,491; 4,528 | 4,507; 4,500; 4,498 | |
| Ring | 1,154; 1,155; 1,151 | 1,155; 1,158; 1,152 | |
| Line | 1,154; 1,151; 1,163 | 1,147; 1,155; 1,154 | |
| Outage p99 in ms, one node | 300; 130; 130 | 80; 80; 80 | 80 |
| Eight nodes and the leader | 110; 110; 110 | 110; 100; 120 | |
| A switch | 310; 130; 140 | 130; 140; 140 | |
| Forty nodes | 130; 120; 130 | **140; 140; 140** | 110 |
| Until the last of their chains runs, ms | 109; 94; 103 | 104; 108; 108 | |
| Wait for `admitted` in ms, median | 1.93; 1.94; 1.94 | 1.86; 1.88; 1.91 | |
| p99 | 3.3; 3.3; 3.3 | 3.1; 3.5; 3.3 | |
| Wait for `running`, median | 4.74; 4.38; 4.90 | 4.55; 4.82; 4.59 | |
| Decisions a second | 24,038; 26,235; 24,593 | 25,674; 22,553; 26,068 | |
| Their p99, ms | 52; 132; 50 | 85; 53; 54 | |

Outages come in steps of one cycle of 10 ms, so forty nodes may have lost only a few milliseconds. We did not trace it.

### The hosted campus

Only the new code ran, on seeds 8811 to 8813 of `generate`, with no attached chain. The 1.79; 1.61; 1.86 s of c4b144aa were on another generator's campus, whose rooms had 1,076 to 1,418 chains against 830 here, so they do not compare closely.
[These figures](earlier-figures.md#a-hosted-campus-before-searches-were-brief) have the runs with 16 agent processes. Their scenario pauses `b4`'s servers at 8 s, `b7`'s and the leader at 19 s, `b10`'s at 31 s, `b13`'s at 31.5 s, and `b16-door0` at 43 s. Each is back after 4 to 5 s.
All their checks passed, no healthy chain was displaced, and a load took 4.5; 3.7; 3.6 s against an aim of 3. The yardstick's pass saw the plant before its changeover, so the 47% against 43% of one seed neither shows nor rules out the aim of 2% more.

The same rooms ran under `bench/scale/agents.py --full`, with an agent core for each server. The host withheld 0.5 to 1.6 core-seconds.

| Seconds | Half of those with a place run | 99% | All run or are revoked | Aim |
|---|---|---|---|---|
| A room, during 20 changes a second | 0.51; 0.50; 0.48 | 1.05; 1.06; 1.08 | 1.56; 1.53; 1.55 | 1.6 |
| A room and the leader | 0.46; 0.44; 0.49 | 1.29; 1.21; 1.02 | 1.55; 1.57; 1.56 | 1.6 |
| Two rooms: the second | 0.54; 0.52; 0.46 | 1.38; 1.01; 1.26 | **1.69; 1.67; 1.72** | 1.6 |

The load took 4.6; 4.9; 5.4 s with the client's start. **The slowest put during a room's loss waited 1.4 to 1.5 s,** where the median took 5 ms. In the first row 2; 0; 1 of the room's chains were never reported as displaced. We take them for chains that the changeover had retired.
The median revocation mostly comes at 1.53 s, so the last still wait for the net's fixed time.

In [the repairs alone](../docs/figures.md#large-failures), 90% of a hosted room's chains with a place ran after 0.98; 0.41; 0.98 s. **A plant that is 95% full misses the two seconds on an idle machine too,** in four of five runs, so [the busy machine](one-repair-policy.md#the-result) was not the cause.
Those plants come from the testers' generator. A third with hosts was not ready within the time that we gave it.

### Control loops

**`bench/ingest/run.py --path vplc --chains 1000 --server-cores 3` was given 53; 60; 50 loops on four cores here, and 195 on the busy machine.** All were on time for 20 s, and the agent took 0.3 cores.
The agent [times itself](small-frames.md#the-timing) once. In six more starts it found 9 to 18 µs for a turn and was given 50 to 100 loops, where the busy machine found 4.7 µs. A frame really took 45 to 49 µs here, and 35 there.
So this machine is slower, and the timing overstates by how much. One of those six starts ran for 1 s at 122 µs a frame, and had only 42% on time. We traced neither.

[Beside the batcher](../docs/figures.md#beside-a-plain-batcher), the medians are as on the busy machine. One of two seeds missed 26 frames with 35 cameras and 32 with 36, where the batcher missed none with 38. The trial beside a slow model did not finish within our limit.

## The campus on separate machines, again

**The questions, written before the run.** How many packets a second can one of these machines take, and is a full tunnel a delay or a loss? What do 3,140 agents send as they collapse, and why does each leave its controller?
On the hosted campus, where do a load, a slow change and a lost room wait, and what pauses would `measure-host` have a user declare? One machine has no such network, and a smaller plant does not fill it.

**The question for a second cluster, written before the run:** do the 3,140 stay up once late answers bring no more packets, and what does the mend of the tallies gain by itself?
**For a third:** do frames that go late during a trial end the long gaps, and do shorter searches bring a room within its two seconds? What is on time if the plant declares what these machines do?

All had the 104 machines of [the earlier runs](#the-hosted-campus-on-separate-machines), new ones each time. The builds had counters added, which were not kept: of each kind of message, of each reason to leave a controller or to defer a request, and of each planner's jobs.

### What the network can take

A plain echo of 80 bytes went from 100 machines to one, for 3 s at each rate.

| Packets a second, each way | 10,000 | 40,000 | 60,000 | 80,000 | 120,000 |
|---|---|---|---|---|---|
| Median round trip in the last second, ms | 2 | 6 | 9 | 24 | 474, and growing by 170 a second |

**So the limit is about 100,000, and beyond it packets wait and are not lost.** A controller that lost 5 to 25% of its time to other tenants was full at 45,000 to 65,000. Echoes from the agents' machines then took 1 to 3.5 s, and those from an idle machine 25 ms, so each pair has its own queue.
The agents' own machines were never full.

### Why 3,140 agents collapsed (N2765)

Both starts of ca5eda56 collapsed, though no thread of a controller was full.

| Sent by all agents in a second | Once mended | Collapsed |
|---|---|---|
| Beats to their own controller | 31,000 | 31,000 |
| Beats to the others | 9,500 | 12,000 to 27,000 |
| Empty postcards beside a beat on the stream | None | 15,000 to 46,000 |
| Tallies | 4,900 | 6,000 to 20,000 |
| Subscriptions | 65 to 335 | 50 to 1,700 |
| Dials | None | Up to 1,700 |

1. A reply that took over 30 ms ended the trust in postcards. A beat then cost five packets, and not two.
2. The followers' pings to the leader took over 300 ms, so both offered no service. That was the reason for most moves, and silence for most others.
3. Their agents went to the leader, whose network then stayed full. The followers' machines answered echoes in 1 ms meanwhile.
4. [The counts were asked for again and again](bugs/n2980-all-agents-asked-again.md).

We had guessed the tunnel, but took the postcards themselves for the suspect. The cost was in giving them up. The second cluster tried the mends in turn, and watched each start for 45 s.

| | First seen all healthy, s | Fewest healthy from 25 s on | A read then, median, ms |
|---|---|---|---|
| ca5eda56, on the first cluster | 4.5; 10.5 | **44; 1,571** | 675; 464 |
| With the tallies' repeats mended | 2.5 | **666** | 704 |
| And with late answers that bring no more packets (9771d703) | 2.5; 2.5; 4.5 | 3,140; 3,140; 3,140 | 7; 6; 7 |

### Where the hosted campus waited (N2766)

Both runs had one plant and 275 s of changes. **The second's machines were much noisier:** in the load its leader lost 35% of its time against 3%, and the agents' machine at the 90% lost 33% against 16%.

| | ca5eda56 | With late frames in trials, and brief searches |
|---|---|---|
| Load: until all run, s | 10.1 | **44** |
| A room: half of those with a place run; the last is revoked, s | 1.32; 1.73 | 0.88; 1.79 |
| Its chains past 2 s | 7 of 852 | 0 of 775 |
| With the leader | 203 of 886 | **562 of 826** |
| Two rooms, 0.5 s apart: the last is revoked, s from the first | 4.59 | 2.76 |
| A change's wait at p99, s | 9.6 | 6.5 |
| Times that a chain had no result for 20 s | 36 | 0 |
| Real frames on time, with no fault | 96.4% | 96.6% |
| Of their misses, `jitter` | 21% | 2% |

| Job | What the counters showed | Kind |
|---|---|---|
| The first load | Each controller planned with 0.3 to 1.2 cores. Its planners took 1.6 to 2.4 only to follow the bookings, each on its own copy. | More work |
| The second load | It stood still for 4 to 6 s at a time. Any silence that the ledger does not know yet held every put, and on starved hosts one began before the last had ended. Some 250 puts at one controller waited 6.5 s, and were then deferred again (N2981). | Waiting for others |
| Slow changes, first run | Retirements were prompt. Puts were deferred for displaced chains anywhere in the plant, and noise displaced 10 to 100 every few seconds. We had suspected the paused controller, which was wrong. | Waiting for others |
| A room, first run | One job of a repair planner took 0.6 s, and 1.3 s with two rooms. At rest they spent 0.9 cores on escapes, in jobs of up to 0.8 s, so a failure first waited for those. | More work |
| All controllers restart | Handshakes took 1.8 cores of each for 2 s, beside the replay of the log into every planner. | More work |
| The long gaps (N2764) | Seven of the eight that we read lasted just as long as a trial: of an escape, of a move or of a repair. The eighth's only grant stayed `untested`. Such grants kept to their booked times, which this network always misses. | A wrong rule |

### If the plant declares these machines

**The generated plant does not:** it gives a server 0.1 to 1.5 ms of jitter, and its cable 5 µs. `measure-host --pauses 265` ran on ten loaded machines. Their pauses were 0.2 to 8.7 ms at p99, and 6 to 63 ms at most.
`run.py prepare --pauses` declares one such profile for every server.

| Declared | Chains of 15,000 that `schedule` admits | A plan, mean ms |
|---|---|---|
| Nothing, live | 14,606 | |
| The quietest machine's pauses | 13,210, and no loop of 4 ms | 3 |
| The middle one's | 9,505, and no loop of 4 or 8 ms | 6 |
| Those, and a round trip of 2 ms as delay and as the clocks' error | 8,289 | **48** |

In the last row 1,820 searches gave up. The plans were timed on a busy machine. **So Hollowmere refuses the control loops on such machines, once it is told of them.**
The 8,289 were then loaded on the third cluster, and 8,155 ran after 25 s. Over 110 s, **99.1% of their real frames were on time,** and 97.8 to 99.9% in each 5 s.
Most of that gain is from the loops being left out: in the undeclared plant, the sinks of 40 ms had 99.2% of their results, and here 99.4%. These machines were also worse than the declared one, with pauses of over 100 ms. No profile of one machine holds for the next.

## Release 0.7.0

**The question, written before the run.** With all of those mends, does the hosted campus start together, load, and keep its promises through ten minutes of changeovers and faults, on a new seed? Does it start three times out of three with an agent on every switch, and then take its chains?

**It starts in 2.5 s, loads in 17 s, and runs its ten minutes with no collapse. Of its real frames 98.1% are on time. It keeps the two seconds for a server, a rack and a core switch, and misses them for rooms and restarts. With an agent on every switch it starts and stays up, three times of three.**

This is 180b2ef4 with no counters added, on 104 new machines and seed 9204, with default settings and the plant as generated. It ran once. Of its 14,651 admitted chains, 1,361 were attached.
Over the first 109 s the median agents' machine lost 3% of its time to other tenants, and the worst 16%. For a second or two, single ones lost 70%. The earlier run had other machines and another seed, so small differences mean nothing.

| | 8914a03f | Now | Limit | How the limit is counted |
|---|---|---|---|---|
| Until all 1,000 agents are healthy, s | 2.5 | 2.5 | 0.4 | 3,000 handshakes of 3 ms, over 24 cores |
| Until all 3,140 are, s | Collapsed | 3.5; 4.5; 2.5 | 1.2 | The same, for 9,420 |
| Load: until all run, s | 19.5 | **16.6** | 0.8 | 0.19 ms of planning for a chain over 24 cores, and 0.7 s to apply them |
| A room: until 90% of those that get a place run, s | 1.4 | 1.5 | 0.4 | Detection on hosts that are behind, and one entry |
| Until 90% of the others are revoked, s | 2.46 | 1.57 | 0.95 | The final verdict and one entry |
| All controllers restart: no answer for, s | 2.3; 2.8 | **2.2; 3.9** | 0.7 | An election, and those handshakes |
| A change's wait: median; p99 | 12 ms; 13.7 s | 11 ms; **3.6 s** | 5 ms | One plan and one commit |
| Real frames on time, with no fault | 97.2% | **98.1%** | | |
| Times that a chain had no result for 20 s | 26 | 0 | | |

### Phases

Seconds until half, 90% and all of the chains had passed. The load was admitted after 4.2 / 10.3 / 14.0 s, and ran after 4.3 / 10.5 / 16.6 s.

| Fault | Chains on it | Displaced | Running again | Revoked | When | Past 2 s |
|---|---|---|---|---|---|---|
| A server | 28 | 0.30 | 0.38 / 0.40 / 0.40 | 0 | | 0 |
| A rack | 202 | 0.17 | 0.27 / 0.39 / 1.44 | 9 | 1.53 | 0 |
| A room of 50 servers | 828 | 0.48 to 0.62 | 0.96 / 1.52 / **9.30** | 311 | 1.56 / 1.57 / **7.74** | **16** |
| A room and the leader | 865 | 1.22 | 1.78 / **2.03** / 3.59 | 369 | **2.03** | **329** |
| Two rooms, 0.5 s apart, from the first | 1,858 | 1.18 | 1.68 / **2.49** / 6.34 | 752 | **2.49** / 2.49 / 5.20 | **948** |
| A core switch | 774 | 0.47 | 0.68 / 0.98 / 1.54 | 535 | 1.59 / 1.59 / 1.61 | 0 |
| All controllers restart as a rack fails | 185 | 4.12 | **4.94** / 5.40 / 6.38 | 5 | **4.99** | **185** |

Every chain had settled before its fault ended. With the leader paused, no read was answered for 0.8 and 0.6 s. The second restart had another 0.5 s soon after. The ten minutes had no other gap of half a second, and no other election.
All 12,028 changes were answered, the slowest after 20 s. A new chain waited 6.8 s at p99 within 22 s of a fault, and 2.1 s otherwise.
With no fault, noise displaced chains 2,502 times. Of those, 44 were revoked, and 22 took over 2 s.

With an agent on every switch, all 3,140 stayed healthy for the rest of each 45 s, with no further election, and a read took 7 to 9 ms. After the third start, 14,427 chains ran after 5.8 / 9.1 / 9.8 s. No fewer than 3,134 agents were healthy meanwhile, and none of its chains was displaced.

### What the sinks heard

No sink got wrong bytes, or a word twice or out of order from one host. The last ledger passed `verify`, the controllers agreed, and no process died.

**Of 10,488 changes of host, the record cannot clear one (N2982).** A chain of 40 ms moved and came straight back, and its PLC's second host gave two results in between. The players record only gaps of over a period and 100 ms, and two missing results leave 120 ms.
So the record does not say whether the first host gave those too. The sinks' own counts for that chain have no miss. We take it for the record's fault, and have not shown it. In 57 other changes the next host's first result came up to 27 ms before the last one's, which is within the error of the machines' clocks.

| Results at the real sinks with no fault, by period | 4 ms | 8 ms | 20 ms | 40 ms | 250 ms | 1 s |
|---|---|---|---|---|---|---|
| All | 93.7% | 98.2% | 99.6% | 99.85% | 99.9% | 98.4% |
| While the sink's machine lost under 2% of its time | 98.7% | 99.8% | 99.86% | 99.95% | 99.86% | 98.6% |

Of the misses among 30 million real frames, 69% were `overran`, 25% `host_lag` and 3% `jitter`. Most are of the control loops, which [a plant that declared these machines would refuse](#if-the-plant-declares-these-machines). Of 318 million simulated frames, 99.962% were on time.

### What the machines did

| Up to the 90% | The leader's 8 cores | Its busiest threads, in cores | Its disk | It sent, Mbit/s | The followers | The median agents' machine |
|---|---|---|---|---|---|---|
| Load | 60% busy | Background planners 0.8, repair 0.7, `controller` 0.6, `decider` 0.5 | 4% | 121 | 55 to 60% | 42% |
| The changeover, with no fault | 37% | `judge` 0.5, repair 0.3, `controller` 0.3 | 13% | 30 | 34% | 56% |
| A room | 62% | Repair 1.2, `controller` 0.7, `decider` 0.5 | 6% | 110 | 44 to 47% | 54% |
| A room and the leader | 55% | Repair 0.7, `controller` 0.6, `decider` 0.5 | 7% | 79 | 42% | 56% |
| All controllers restart | 79 to 82% | **Handshakes 1.8 to 2.2,** repair 0.8, `controller` 0.7 | 1% | 24 to 75 | The same | 56% |

The tunnel and other processes that are not ours took 1 to 1.7 cores of each controller, and 110 of the agents' 400 cores.

### Why the last were last

This run had no counters and no profile, so the causes are inferred from its events and threads, and from the runs before it.

| Job | What we saw | Likely cause | Kind |
|---|---|---|---|
| Load | No thread was full. Noise displaced 260 chains during it. With agent switches it displaced none, and the load took 9.8 s. | Puts wait for the displaced chains near them, and then fill the client's window. Each planner follows all bookings. | Waiting for others |
| A room | A machine in the next building lost 41% of its time meanwhile. The last chains got new statuses every few tenths of a second, and stayed `displaced` for up to 9 s. | Each repair's new path failed before it ran, and a chain that has a place is not revoked. | A slower machine |
| A room and the leader | The verdict came at 1.22 s, and most of the late ones at 2.03 s. | The election took 0.8 s of the two. | A fault |
| Restart | Handshakes were the largest share. | 3,000 of them, beside the replay of the log into every planner | More work |

### What to do next

1. **End the two seconds of a chain whose repairs keep failing,** or say that each failure starts them again.
2. **Resume TLS sessions,** and give the planners their bookings after the agents are in.
3. **Share one copy of the bookings** between a controller's planners, and let a load's waiting puts leave the client's window.
4. **Let the players record every cycle for which they got no word,** so that N2982 can be decided.
5. **Run on real servers.** These machines cannot show 99.9%.
