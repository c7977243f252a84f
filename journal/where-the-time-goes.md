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
