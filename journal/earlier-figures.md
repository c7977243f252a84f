# Figures of earlier releases

These stood in [the manual](../docs/figures.md), and were not measured again for 0.5.0. The method is the same. The rate of decisions has fallen since.

## Chains held

The *limit* is how many would fit at the 30th refusal if the bottleneck could be divided at will. Over 60 seeds, `hollowmere schedule` holds
97.9 to 98.4% of it when compute runs out, and 95.7 to 104.7% when the backbone does. Refusing a large frame leaves room for several small ones.

## Outages

When 40 nodes of the steelworks fail among 8,000 batched chains, the p99 is 250; 280; 260 ms (`bench/batched_outages.py`).

With all controllers stopped, [fully protected](../docs/protection.md) chains lost at most three cycles to an edge node, and none to a link or a switch
(`bench/switch_over.py WORKS edge:10 link:4 switch:2`, [one run](component-figures.md#protected-chains-with-no-controller)).

## Waits

| Until | p50, ms | p99, ms |
|---|---|---|
| `admitted` among 4,000 fully protected chains; `replay` of 139 puts | 4.0; 3.6; 3.6 | 9.1; 7.5; 7.7 |

**The last row misses its aim of 5 ms at p99.**

## Rates

| Load | Decisions a second | p99, ms |
|---|---|---|
| `hollowmere bench --part rate --clients 2048 --duration 7s`: 4,000 edge nodes | 41,800; 43,400; 43,600 | 123; 112; 119 |
| etcd's puts from 2,048 clients (`bench/scale/etcd.py`) | 36,400; 35,500; 35,600 | |
| `bench/protected_rate.py`: 20,000 fully protected chains, on 8 cores | 4,078; 3,583; 3,905 | 166; 211; 183 |

At 20,000 changes a second on the site with 1,000 agents (`bench/scale/run.py burst`), the median to `admitted` is 21; 21; 17 ms. **The p99 of 119; 74; 67 ms misses the aim of 20.**

## Graphs

Of stations with 2 to 8 cameras and 1 to 3 sinks, `schedule` holds 98.6; 98.8; 99.0% of the limit on wide links. With `"protection": "edge"` it holds 96% as many.
`bench/planner/families.py DIR 1 stations` makes a similar workload.

## Healing

`bench/planner/wear.py BINARY --cells 4 --seeds 11 12` fills small plants with `readmit` chains, offline. Then 50 parts fail and return, one at a time. Each row adds up eight plants.

| Plants | Chains lost | Protections lost | Mean gap, and the worst plant's |
|---|---|---|---|
| Rings | 1/824 | 0/475 | -2%, +14% |
| Daisy chains | 0/832 | 0/508 | +2%, +25% |
| Trees | 2/840 | 8/494 | +12%, +47% |

Paths stay as long. **The aims are no loss, and 10%.**

## Overload

In `bench/overload.py --seed 78 overload`, fully protected chains come and go. Each controller has 2 cores, and clients hang up after 2 s.
The peak was 6,512; 6,212; 6,643 decisions a second. It has since reached about 8,000; the table is older.

| Load | Decided in time, of the peak | p99 of a 429, ms |
|---|---|---|
| Twice the peak | 110; 101; 95% | 17; 22; 22 |
| Five times | 91; 80; 85% | 51; 55; 56 |

**Five times the load misses the aim of 90% in two runs.** A repair then takes 0.31; 0.21; 0.31 s.

## On separate machines

All used TLS. **The site's burst** ran on [109 virtual machines](separate-machines.md#the-site-once-more) with a tenth of the frames (`bench/machines.py`). The faults are a lost leader and a slow disk.

| Slowest client's p99, ms | Aim | MTU 60,000 | MTU 1,500 |
|---|---|---|---|
| No fault | 50 | **125** | **206; 247** |
| With faults | 500 | 318 | **The cluster did not keep up** |

**A backbone ring's switches** stopped in turn on 34 machines (`bench/machines_switches.py`, one run). Of 7,196 crossings by fully
protected chains, 19 lost one cycle and one lost two. None passed its `gap_us`.

**All controllers** were paused or restarted 20 times on 34 machines, with 524 agents (`bench/controller_pauses.py`). No healthy chain was displaced, nothing was revoked, and no cycle lost. The verdict
on a stopped node came 0.5 to 0.8 s after a pause, and 1.8 to 2.0 s after a restart, of which catching up took 0.4 s. With no fault at all, **a false alarm displaced 10 chains** in three minutes.

## Real frames

`bench/real_programs/run.py` sends 60 kB at 100 Hz over six links, judged by the sink's clock. *Stolen* is the processor time that the host took away.
Each row is one run. No payload was corrupt, doubled or out of order.

| Case | Stolen | Deadline | On time: all, and the worst chain |
|---|---|---|---|
| 40 chains for 10 minutes, beside the steelworks | 0.27% | 20 ms | 99.95%, 99.92% |
| The same on a busy host | 3.7% | 32 ms | 95.4%, 94.9% |
| 10 chains for 30 s, beside a flood and 32 busy processes | 0.3% | 20 ms | 99.96%, 99.90% |
| The same over plain UDP, beside that flood | 0.1% | 20 ms | 59.5%, 18.3% |

Through 1,000 random changes on full nodes (`chrt -f 5 bench/attached_changes.py`, on a busy machine), all 6,960 frames were heard once and in order, and no lane ran two turns at a time. **At normal priority, 12 of 12,492 turns overlapped.**

## Passive switches, before ports had levels

`bench/planner/passive_switches.py --seeds 301 302 303 --cycles 1` plans each load on [passive switches](../docs/switches.md), and with an agent on every switch. The table has the first as a share of the second.
Every passive ledger passed `verify` and the outside checker, and `simulate` dropped no packet. **No real switch was involved.**

| Plant | Memory for each port | Senders' stall | Chains at the 30th refusal | Chains of the whole load |
|---|---|---|---|---|
| Steelworks | 512 kB | 0.5 ms | 100% | 100% |
| The same, with `"protection": "edge"` | 512 kB | 0.5 ms | 87% | 87–88% |
| The same, with [attached](../docs/programs.md) chains and no limit on what agents carry | 512 kB | 0.5 ms | **57–65%** | 86% |
| Steelworks | 128 kB | 0.5 ms | 90; 82; **71%** | 100% |
| Steelworks | 512 kB | 4.3 ms | 63–82% | 100% |
| Steelworks | 128 kB | 4.3 ms | 54–61% | 99–100% |
| `rooms` | By the switch's speed | As their jitter | 100% | 100% |
| `rings` | The same | The same | 185–192% | 100–104% |
| `campus` | The same | The same | 92; **88**; 91% | 99.5–99.6% |

**One seed misses the aim of 80% with 128 kB, and one of `campus` misses 90%.** The two counts differ where a few ports fill early, and chains elsewhere still fit.
**Protected, attached chains miss the aim of 85%** by the first count, since they book their rate twice on the links that a grant shares with its fallback.
The passive steelworks has no jitter on its links, since that stood for switches that are processes. A passive plan takes several times as long as one with agents.

`bench/planner/mixed_plants.py BINARY FOLDER --passive --seeds 301 302` compares orders [as above](component-figures.md#pictures-beside-control-loops). The campus has the first seed alone.

| Passive plant | Chains held | Of the best | After 10,000 changes | Of the bound | With `--load 1.5`, of the bound |
|---|---|---|---|---|---|
| `rooms` | 1,865; 1,115 | 100; 99.9% | 99.9; 99.9% | 99.7; 99.7% | 86; 87% |
| `campus` | 14,870 | 99.9% | 100% | 99.5% | Not measured |
| `rings` | 1,292; 1,236 | 97.6; 96.1% | 100; 100% | 94.7; 92.2% | 82; 83% |

**The rings miss the aim of 98% of the best.** Planned `--together` with their priorities, they hold 1,152; 1,125 chains, since a few more large pictures of a high priority [take the room of many small chains](running-passive-plants.md#why-rings-hold-fewer-when-planned-together).

## Beside a plain batcher, before frames went early

`bench/gpu/run.py medium mix slow-calls` sends real frames to a stage that sleeps for made-up times, on a very busy host. **No GPU was used, and the batcher wins every row.**
It encrypts nothing, passes no switch's agent and proves nothing. `carry_mbps` was lifted. [The journal](a-real-gpu.md) has the trials.

| | Batcher | Hollowmere |
|---|---|---|
| Cameras of one model at 99.9% | 37; 33; 37 | None; 28; none down to 15. It admits 35 with a margin of 5%, and misses 0.2 to 0.4%. |
| Cameras of a tight, light model and a heavy one at 99.9% | 39; 33; 36 | None down to 12. It admits 24, and misses 0.2 to 0.9%. |
| Frames missed of 2,000, if one call in 50 takes 6 ms too long | 0; 0; 0 | 132; 116; 115 |
| Median latency in that trial | 2 ms | 10 ms |

A pause costs Hollowmere a frame once it passes one hop's limit. The batcher has the whole deadline for it.

## A campus, before repairs ran in one pass

`bench/planner/plants.py campus DIR 1` has 971 servers, 1,972 switches and 15,003 chains. [The journal](the-target-live.md) holds each aim against its figure.
A figure in brackets is from a run in which the host withheld much processor time. *Light* agents carry no frames or keep-alives, so their repair times are lower bounds.

| | Aim | An agent on each switch | Passive switches, light agents |
|---|---|---|---|
| Chains that run | | 14,995; 14,987; 14,988 | 14,934; 14,940; 14,939 |
| Loading them, s | 5 | 1.7; 1.6; 1.7 | **6.7; 23.8; (28.6)** |
| p99 to `admitted` at 200 changes a second, with light agents, ms | 10 | 6.1; 6.3; (5.7) | **18; 14; (10.3)** |
| A server room fails: until its 1,150 chains run or are revoked, s | 2 | 1.3; 1.0; 1.5 | 1.7; 2.0; **2.1** |
| Revoked then | | None | 392; 544; 445, where `schedule` revokes 419 |
| A controller's memory, with light agents | | 1.9 GiB | 0.8 GiB |

With whole agents, the room and its switches fail during a changeover. That took 1.9; **4.5; 4.1** s, where one chain made the last two so long. That was before [its bug](bugs/n1371-n1372-passive-campus.md) was mended.
`bench/failover/large_failures.py campus passive-campus` runs whole agents, with frames on 1% of the chains. `bench/scale/agents.py --help` has the commands for light ones, which used TLS and `--planners 6`.

[Three other seeds](where-the-time-goes.md#with-port-levels-affabb3c) ran on passive switches with port levels. The hosted form has its hosts, trees and classes from `assign`, and simulated frames on 1% of its chains.

| | Aim | No hosts, light agents | Hosted devices |
|---|---|---|---|
| Chains that run, of 15,829; 15,216; 15,604 | | 15,812; 15,210; 15,577 | 15,806; 15,207; 15,578 |
| Loading them, s | 5 | **11.6; 6.2; 11.3** | **42.0; 15.8; 13.8** |
| A room's servers fail in a changeover: until all its chains run or are revoked, s | 2 | **8.5; 5.0; 7.5** | **13.8; 12.4; 12.3** |
| Revoked then, of 1,100 to 1,500 | | 183; 1,083; 95 | 877; 1,168; 966 |

**The passive campus misses both aims, and has never run with attached chains.**

## Large failures, before repairs ran in one pass

`bench/failover/large_failures.py room halls-67 halls-90` fails these during a changeover. **The halls miss the two seconds** (N870), **and most runs miss the aim of revoking at most 2% more than `schedule`.**

| Failure | Chains out | Until all run or are revoked, s | Revoked | By `schedule` |
|---|---|---|---|---|
| One of two server rooms | 490 | At least 1.4; 1.6; (1.4) | At least 142; 96; (129) | 104 |
| 1,200 nodes of the site, 67% full | 8,980 | 2.2; 2.0; (3.7) | 2; 0; (20) | 0 |
| 1,000 nodes and the leader, 90% full | 10,380 | 4.1; 4.2; (9.7) | 1,822; 1,714; (1,758) | 1,443 |

## A hosted campus before searches were brief

Measured on f5806907, on an idle machine.

`generate --topology campus --edge-nodes 1000 --hosted --changes-per-second 20` makes 1,000 servers and 2,140 passive switches. With seeds 8811 to 8813, they hold 14,581; 14,620; 14,623 of 15,000 chains.
We added the failures to its changeover, and played that with `bench --part outage --agents 16 --traffic 0.01 --planners 6 --tls`. **No chain was attached,** and 1% carried simulated frames. A room is 50 servers, with about 830 chains.

| Lost | Until all run or are revoked, s; the aim is 1.6 | Revoked, % | By one pass by priority |
|---|---|---|---|
| A room | 1.57; 1.59; 1.58 | 47; 40; 38 | 43; 40; 41 |
| A room and the leader | **1.64; 1.75; 1.62** | 41; 45; 47 | |
| Two rooms, 0.5 s apart, each from its own failure | 1.56; 1.58; 1.56 | 41; 39; 45 | |
| A core switch | 1.21; 1.10; 1.12 | 86; 76; 80 | 88; 77; 82 |
| A room, after `assign --more-trees` | **1.71; 1.62; 1.81** | 42; 34; 37 | |
| A core switch, after that | 1.45; **1.70**; 1.15 | 10; 11; 1 | |
