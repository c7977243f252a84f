# Figures of single components

These stood on the manual's reference pages, where they hid what a reader came for. [Figures](../docs/figures.md) keeps those by which
the product is judged. The rest are here as they were measured, most of them before the controller's thread was tuned again.

## The planner

All are from a 32-core AMD EPYC virtual machine. Unless a row says otherwise it was running other work; times varied about twofold with that.

### The reference workloads

These are steelworks and stream workloads from a generator outside this repository, run with `schedule`. A separate
implementation of the model passed every ledger. The limit is the count before the 30th refusal if the bottleneck were a
fluid. It can be passed a little, because a large frame that no single link has room for leaves that room to smaller ones.

| Workload | Seeds | Result |
|---|---|---|
| Compute runs out | 60 | 97.9 to 98.4% of the limit before the 30th refusal. Rounding jobs to slots alone costs 1.7%. |
| The backbone runs out | 60 | 95.7 to 104.7% of the limit, and 98.4% on average. What whole frames leave over in slots is 2.1% of a full link. |
| Held at 96% of its compute through 90,000 changes | 3 | 0.8 to 1.2% of the puts refused, with no chain moved. |
| Changeover, and the site 25 times its size | 1 | Every put admitted. |
| Storm, up to an area's 40 nodes at once | 1 | Every displaced chain re-placed. |
| Planning with proof, changeover | 1 | Over 5 runs, a mean of 12 to 22 µs and a p99 of 32 to 55 µs. |
| The same on the site; on one of rings and daisy chains | 1 | A mean of 34 to 41 µs; of 27 to 33 µs. |

`build/bin/planner_bench DIR` times each kind of answer apart, in CPU time. These are means, with medians in brackets.

| µs | A put, refused and explained | A repair, placed | A repair with no place |
|---|---|---|---|
| Site of rings, sources cut off | 25 (22) | 68 (26) | 3 (3) |
| Site of rings, full, 600 nodes failed | 341 (301) | 678 (649) | 38 (34) |
| Steelworks, full of three-stage chains | 108 (21) | 386 (89) | 340 (9) |
| Steelworks, full of eight-stage chains | 540 (26) | 875 (216) | 1,256 (26) |

The slow ones are tight chains on a plant that has only scattered gaps left. Offering a best deadline to a chain that is
too tight takes 2 to 6 ms.

H2S and CELF are the schedulers of Geppert, Dürr, Bhowmik and Rothermel (`gepperho/AdvancedFlowScheduler` at 650a966),
run on the same machine. They see all streams at once, and this planner one at a time. All place whole frames.

| 6,000 streams without jitter, seed 1 | Hollowmere | H2S, one route | H2S, five routes | CELF, five routes, its best rating |
|---|---|---|---|---|
| Admitted when more are offered than fit | 5,483 | 3,823 | 4,423 | 4,685 |
| Whole process, for that | 0.2 s | 0.8 s | 6.3 s | 7.2 s |
| Whole process, when all fit: median and best | 90 and 60 ms | 973 and 652 ms | | |

Of TSNBench's 160 unicast sets with large frames that need no cut-through, one pass with slots of 1 µs places every stream
of 120 in the file's order, and of 134 when the shortest periods come first.

### Other plants

`bench/planner/families.py DIR` writes them, and `bench/planner/compare.py plants DIR/*` prints the table. Compute in use
counts only the chains' own `wcet_us`. Links run out first in `megabyte-frames`, `slow-cells-busy` and `thin-core`, and two of the three labels in
`pipelines`. Times include refusals. On the ring and the daisy chain of 80 switches, the slow ones are tight chains for
which only distant nodes have room.

| Plant | Admitted | Before the 30th refusal | Compute in use then | Planning: mean, p99, most (µs) |
|---|---|---|---|---|
| daisy-chain | 1,737 of 3,200 | 1,707 | 97.0% | 138, 4,933, 21,889 |
| fine-slots | 2,547 of 3,200 | 2,539 | 99.3% | 25, 74, 8,781 |
| fixed-phases | 2,507 of 3,200 | 2,484 | 97.0% | 25, 123, 6,220 |
| heavy-tails | 2,116 of 3,200 | 2,115 | 97.9% | 11, 20, 3,849 |
| leaf-spine | 2,507 of 3,200 | 2,498 | 97.7% | 24, 85, 196 |
| megabyte-frames | 1,379 of 1,500 | 881 | 39.1% | 16, 72, 262 |
| mixed-periods | 3,444 of 4,500 | 3,332 | 94.4% | 38, 116, 8,947 |
| mixed-periods-fine | 3,532 of 4,500 | 3,408 | 96.7% | 106, 445, 14,781 |
| pipelines | 1,306 of 1,800 | 1,289 | 93.5% | 49, 217, 476 |
| ring | 1,737 of 3,200 | 1,703 | 96.8% | 108, 4,581, 9,679 |
| slow-cells | 2,399 of 3,200 | 2,396 | 97.9% | 24, 83, 236 |
| slow-cells-busy | 2,422 of 3,200 | 1,231 | 50.2% | 21, 83, 484 |
| standby | 1,269 of 1,600 | 1,260 | 97.5% | 46, 206, 4,674 |
| thin-core | 1,925 of 3,200 | 1,049 | 42.4% | 27, 92, 4,207 |
| tree | 2,502 of 3,200 | 2,498 | 97.9% | 19, 54, 1,999 |
| uneven-links | 2,974 of 3,200 | 2,965 | 97.2% | 27, 112, 3,361 |
| worn | 52,535 of 54,000 | 52,487 | 97.1% | 21, 56, 434 |

### Against exhaustive search

`PLANTS=10000 build/bin/planner_test --gtest_filter='Exact*'` compares the planner with exact solvers on small random
plants, with up to two stages and mixed jitter.

| Question | Result |
|---|---|
| On an empty plant, is a chain found at its least deadline, to the microsecond? | All 7,968. |
| On a loaded plant, is a chain that fits refused? | 143 of 67,044, none as `impossible`. |
| How many chains come before the first refusal on two lanes, against an optimum that knows them all and may move any? | 1,584 against 1,918: 3.2 and 3.8 on each plant. |

## The replicated log

On a 32-core AMD EPYC virtual machine with ext4, three members in one process over loopback, and no ledger. Other work
kept the machine busy (load 30 to 69), which shows most in the tails. The ranges are of three runs. A time runs from
submitting an entry at the leader until a follower hands it out.

```sh
ninja -C build log_bench store_bench
build/bin/log_bench /tmp/log-bench 2>/dev/null
```

| Load | p50, ms | p99, ms | Worst, ms | Entries a second |
|---|---|---|---|---|
| 300 B, one at a time | 0.36 to 0.66 | 1.1 to 5.7 | 18 | 1,015 to 1,465 |
| 300 B, 256 at once | 1.2 to 2.2 | 2.7 to 11 | 41 | 81,000 to 188,000 |
| 200 kB, 8 at once | 4.2 to 11 | 17 to 23 | 62 | 689 to 1,607 |
| 20 MB, one at a time | 71 to 184 | 157 to 321 | 321 | 5 to 12 |
| 300 B, while all save 100 MB each second | 0.52 to 0.71 | 2.2 to 6.8 | 44 | 754 to 1,155 |
| 300 B, while an empty member is sent 100 MB | 0.54 to 0.69 | 1.4 to 7.1 | 30 | 877 to 1,317 |

The empty member was back in 0.35 to 0.63 s. There was no election in these runs, nor in one that shared 2 cores with 16
spinning processes. `store_bench` times the store alone, beside SQLite.

## The API's calls

Measured with `bench/api/calls.py` on an otherwise idle 32-core AMD EPYC virtual machine:
3 controllers, 16 agents, `--traffic 0.01`, and the plants of `generate` with 400 and 10,000 edge nodes. Times are in
milliseconds, as the median and the worst of 5. The last column is the longest that any decision took during the call.

| Call | Steelworks | Site | A decision beside it, on the site |
|---|---|---|---|
| None, for 0.1 s | | | 0.4 / 1.9 |
| A status | 0.4 / 0.5 | 0.5 / 0.6 | 0.3 / 0.4 |
| `explain` | 0.5 / 1.2 | 0.6 / 3.6 | 0.4 / 1.9 |
| A page of 100 chains | 1.0 / 1.2 | 22 / 23 | 0.5 / 0.6 |
| The chains on a node | 1.4 / 2.0 | 56 / 63 | 0.6 / 0.8 |
| The ledger (2.3 and 61 MB) | 7.3 / 7.6 | 253 / 289 | 1.7 / 1.7 |
| `/v1/cluster` | 0.3 / 0.3 | 3.6 / 4.4 | 0.4 / 0.6 |
| `/v1/zones` | 0.6 / 2.7 | 3.4 / 114 | 0.5 / 1.2 |
| A node's slots | 1.8 / 2.0 | 34 / 39 | 0.4 / 1.6 |
| `/metrics` | 0.4 / 1.2 | 4.1 / 7.7 | 0.4 / 1.4 |
| A backup (1.5 and 41 MB) | 3.1 / 21 | 147 / 332 | 0.5 / 1.9 |
| What if a node failed | 3.0 / 8.9 | 249 / 288 | 0.6 / 1.7 |
| A dry run of 1,000 moves | 19 / 51 | 27 / 39 | 0.5 / 0.7 |
| A dry run of a plant change | 4.7 / 6.4 | 287 / 296 | 0.7 / 1.4 |
| Asking for a drain | 3.0 / 3.8 | 39 / 271 | 0.9 / 2.4 |
| A put, until 1,000 watchers have it, and its retirement | 24 / 25 | 24 / 26 | 0.6 / 0.6 |

One changeover loaded the steelworks' 3,000 chains in 0.07 s and the site's 75,000 in 1.7 s.
With `wrk` and 256 connections (`bench/api/put.lua`), on a busy machine, one controller of version 0.1.0 answered 54,000 to 65,000 reads of a status
a second, and 46,000 to 54,000 puts of an unchanged spec, which go through the log but need no plan.

## Beside a long job

`bench/bystander.py` times another client of the same controller, which reads or moves a chain every 5 ms. This is its p99 in ms,
from one run on an idle machine, with each controller held to two cores.

| Job | Reads | Puts |
|---|---|---|
| A dry run of 10,000 puts on a full steelworks | 6 | 5 |
| The same as a changeover | 7 | 35 |
| A drain that is stuck | 4 | 3 |
| 5,000 watchers that do not read | 5 | 5 |
| `plan` of 30,000 standby chains, on 4,000 edge nodes | 3 | 4 |
| Adding a camera to that plant, with 20,000 slots | 5 | 17 |

## Reading files

`files_bench PLANT SCENARIO LEDGER` on the steelworks, on one core of a busy 32-core AMD EPYC virtual machine, median of five:

| Load the plant | Read an event | Read a status | Write a status |
|---|---|---|---|
| 3.6 ms | 3.0 µs | 15 µs | 3.2 µs |

The site's plant is 7 MiB, with 31,700 nodes and 45,100 links. Its scenario is 45 MiB, and its ledger 65 MiB.

## The simulator

On that machine, the steelworks after its changeover (2,994 chains) takes 4.2 to 4.7 s for `simulate --cycles 100000 --threads 16`. It
misses 24,917 instances where the proofs add up to 25,012, and its worst chain is on time in 99.981% of cycles.

## Profiles from measured 5G and wired delays

`bench/real_delays.py DATA` offers 600 chains, with deadlines of 8 to 50 ms, to a plant where each crosses a 5G uplink, four
wired hops and a 5G downlink. The table gives the worst admitted chain's share of 100,000 cycles on time, when `simulate`
draws from the declared profiles and from the measurements.

| Profiles | Independent | Admitted | From the profiles | From the measurements | The same, correlated |
|---|---|---|---|---|---|
| From `profile` | either | 0 | | | |
| The same, with a wired limit of twice the longest sample | no | 349 | 99.984% | 100% | 100% |
| | yes | 409 | 99.983% | 99.998% | |
| The measurements as they are, with no margin | no | 459 | 99.989% | 99.989% | 99.990% |
| | yes | 492 | 99.987% | 99.987% | |

The first row admits nothing because the wired data has only 1,000 samples; the limit in the second is an assumption. The
measurements are the DETERMINISTIC6G project's (University of Stuttgart, CC BY-SA 4.0; Ericsson and Fraunhofer IPT,
CC BY-ND 4.0), from github.com/DETERMINISTIC6G/deterministic6g_data. Nothing of them is kept here.

## History

After a plant's initial load, a change to a tenth of its chains and the loss of 40 edge nodes. Times are in milliseconds, as the median
and the worst of 5, on a 32-core AMD EPYC virtual machine that other work kept busy.

```sh
hollowmere generate site --edge-nodes 10000 --seconds 0
bench/history.py site
```

| Plant | Entries | `history` | `history --all` | `history CHAIN` |
|---|---|---|---|---|
| The steelworks | 3,635 | 50 / 56 | 72 / 75 | 17 / 19 |
| The site | 82,136 | 985 / 1,048 | 1,215 / 1,648 | 105 / 134 |

## Live pages

Twenty open pages on the site's 75,000 chains, with 100 edits a second and one controller. Each figure is the range of three runs of 8 s, on a
32-core virtual machine that other work kept busy. `bench/api/pages.py` has the commands.

| Each page shows | Cores | `/metrics` meanwhile, median | Worst |
|---|---|---|---|
| The overview | 0.26 to 0.28 | 12 to 14 ms | 17 to 25 ms |
| A list of chains too | 0.66 to 0.74 | 14 to 19 ms | 22 to 87 ms |

## Payloads

`payload_bench` sends messages over one loopback link. The figures are Gbit/s for each core, with sender and receiver counted together,
on a busy AMD EPYC virtual machine: the medians of three runs. Only the agents encrypt. With GSO and GRO, loopback makes no packets at all.

| Message | Bare `sendmmsg` and `recvmmsg` | Bare, with GSO and GRO | Agents |
|---|---|---|---|
| 1 kB | 1.5 | 1.5 to 1.6 | 1.0 |
| 60 kB | 2.4 to 2.7 | 54 to 61 | 14 to 16 |
| 4 MB | 2.1 to 2.4 | 30 to 43 | 12 to 14 |

Handing a frame to a stage and back takes a median of 87 µs from C and 103 µs from Python at 60 kB, and 93 and 101 µs at 4 MB.

## Paused agents

`bench/agent_pauses.py` loads 20,000 protected chains on eight agents, and pauses the busiest for 20 to 300 ms. No run on that busy machine revoked a chain.

| Plant | Chains that carry frames | Pauses | Longest stall of an agent, ms |
|---|---|---|---|
| One switch that all chains cross | 1% | 9 | 210 |
| The same, at a period of 500 ms; two runs, in which the leader stayed | All | 4 each | 352; 246, and 460 in a later run |
| A site of rings and daisy chains, fully protected | 1% | 4 | 402 |

## Four sites

| One run of `bench/scale/sites.py` | One site | Four sites, 300,000 chains |
|---|---|---|
| A decision at 200 changes a second: p50 and p99, ms | 2.1 and 8.7 | 4.2 and 29 |
| The slowest repair of 40 edge nodes, ms | 118 | 183 |
| A controller's memory, MiB | 802 | 2,357 |
| From a crash of all controllers to the first decision, s | 0.7 | 4.3 |

## False suspicions

With `bench/failover/repairs.py --doubt 3 --seconds 300`, the site of rings had 100,861 suspicions in five minutes. It revoked nothing and kept its leader,
other puts took 58 ms, and all chains ran 0.2 s after the last stall.

## Making room, and whole sets

From here on the sections came from the manual's figures, with their plants: `WORKS` is the steelworks of 3,000 chains on 524 agents, and `SITE` the site of 75,000 on 32,
where 1% carry frames. Both came from a generator outside this repository, with uneven traffic. Unless a section says otherwise, it ran on one otherwise idle 32-core AMD EPYC virtual machine, over loopback
with real syncs, and each number in a cell is one run. "This release" is 0.3.0. These commands make similar plants:

```sh
hollowmere generate WORKS
hollowmere generate SITE --edge-nodes 10000 --seconds 10 --changes-per-second 20000
```

The table was not measured again for this release.

| Workload | Command | Result |
|---|---|---|
| The steelworks, kept at 96% of its compute through 90,000 changes; 3 seeds | `bench/make_room.py` | 0.8 to 1.2% of the puts are refused. With `--make-room` it is 0.00 to 0.29%, for 0.2 to 0.4 moves for each put. |
| TSNBench's 160 unicast sets with large frames that need no cut-through | `bench/together.py` | 153 are placed whole with `--together`, each within 0.5 s of processor time, and 120 one put at a time. |

## Batches on more plants

These add to [the figures](component-figures.md#what-batches-buy), by the same method. The packer batches compute alone, and ignores links, deadlines and phases.

| Of the limit | No batches | The packer | Batches | Gain |
|---|---|---|---|---|
| The steelworks with 12 programs, mostly small models | 45 to 52% | 95 to 97% | 97.0 to 97.1% | 1.9 to 2.1 times |
| The same with `"protection": "edge"` | 44 to 50% | | 92.9 to 93.4% | 1.9 to 2.1 |
| Detectors, whose batch of eight gains 1.1 to 1.5 times | 74 to 79% | 95 to 96% | 97.3 to 97.5% | 1.2 to 1.3 |
| Lists of 4 to 16 that bend or rise in steps | 25 to 33% | 96% | 95.7 to 96.6% | 2.9 to 3.8 |
| 400 programs, most of them rare | 45 to 50% | 83 to 85% | 91.3 to 92.2% | 1.8 to 2.0 |
| A ring with 40 such uneven lists | 23 to 36% | 95 to 96% | 96.5 to 97.1% | 2.7 to 4.3 |
| A daisy chain with 100 programs | 44 to 50% | 93 to 95% | 93.5 to 94.9% | 1.9 to 2.2 |
| Two kinds of GPU, and 60 programs that need memory | 44 to 48% | 95 to 97% | 96.7 to 97.2% | 2.0 to 2.2 |
| Periods of 10, 20 and 40 ms | 45 to 52% | 98% | 94.8 to 95.3% | 1.8 to 2.1 |

Kept at 90% of the limit through 100,000 changes, neither the steelworks nor a ring with 100 programs refused a put.
A put took 40 to 54 µs to plan on the steelworks, and 153 to 184 µs with protection, on a busy machine.

## Graphs

A station has 2 to 8 cameras and 1 to 3 sinks. Half of them fuse the pictures in one job. The others run a model in batches on each picture,
and fuse the verdicts. The runs used the steelworks with wide links and stations from the same outside generator, on a busy machine.
`bench/planner/families.py DIR 1 stations` makes a similar workload.

| Measure | Command | Result |
|---|---|---|
| Planning a station of 8 cameras and 3 sinks, mean of 209 | the same | 0.34 ms |
| TSNBench's 192 multicast sets with large frames that need no cut-through | `bench/together.py` | 187 are placed whole with `--together`, each within 0.6 s of processor time, and 129 one put at a time. |
| Its 136 such sets with small frames | the same | All, each within 0.1 s. |
| 224 random graphs, simulated for 20,000 cycles | `planner_test` | 86 cycles were missed, and the sinks' bounds allow 135. |

`bench/stations.py` ran 2,000 stations on 8 agents, a quarter of them with frames, and let one part after another fall silent.

| Silent part | Stations on it | After 2 s | Most cycles lost by a sink that needs it | Cycles lost by other sinks |
|---|---|---|---|---|
| An edge node | 13 | All run | 11 | 0 |
| A switch | 424 | All run | 30 | 0 |
| A camera's link | 41 | 26 run without it. The 15 that cannot spare it are revoked. | | 0 |
| A display's link | 53 | All run without it. | | 0 |

With `--protection edge --agents 16` and all frames, on a busy machine, the sinks that no failure touched lost 0; 0; 16 of some 34 million cycles, and
`host_lag` cost 0; 0; 7,569. A sink behind the edge node lost at most 4.

## A changeover's waits

Milliseconds on the steelworks. It was not measured again for this release.

| Requests | Command | p50 | p99 |
|---|---|---|---|
| A changeover at 8 changes a second, to the decision | `bench/wait_and_rate.py BINARY --seconds 15` | 2.2; 2.1; 2.0 | 5.0; 4.1; 3.5 |

## The burst with faults, and with fewer agents

Milliseconds to `admitted` on the site, at 20,000 changes a second. These were not measured again for this release. With 1,000 agents the machine is full, so the script gives its
clients a controller's share of the cores.

| Case | `bench/scale/run.py` | p50 | p99 |
|---|---|---|---|
| The leader and 100 nodes are lost meanwhile | `burst-with-faults` | 99; 17 | 829; 422 |
| 32 agents | `burst --agents 32` | 3 | 10 |
| The same, with those faults | `burst-with-faults --agents 32` | 4 | 226 |

The first row misses its aim of 250 ms at p99. With 1,000 agents the median to `running` is 130 to 200 ms, since
[a flood rides on the agents' ticks](../docs/internals/architecture.md#the-agents-feed).

## Memory

Under constant change on the site, a controller stays at about 950 MiB. Over 30 million changes, its samples lay between 912 and 1,112 MiB, and its
peak was 1,317 (`hollowmere bench --part rate --controllers 1 --agents 1 --planners 4 --duration 2400s` on the site, on a busy machine).

## Refusals, changeovers and sick controllers

The other cases of `bench/overload.py`, on 4 cores for each controller, meet their aims:

| Case | What is timed | Result | Aim |
|---|---|---|---|
| `refusals` | Another client's p99 beside 64 refused ones | 6.2; 5.9; 6.6 ms | 20 ms |
| | The same with `"protection": "edge"` | 11.3; 10.6; 10.8 ms | 20 ms |
| `make-room` | The same beside 32 that make room, who mostly get 429 | 3.6 ms | 20 ms |
| `changeovers` | The slowest of four at once, of 5,000 chains each | 6.1 s | An answer |
| `starved` | p99 with the leader, or a follower, held to a tenth of a core | 3.8 ms, or 3.5 ms | 50 ms |
| `slow-disk` | The same with syncs of 6 s | 3.9 ms, or 4.0 ms | 50 ms |

The last two send 2,000 puts a second to the controllers that say they are ready, and leave out the first 2 s. The cluster named the ailment each time.

While 60 event streams fill a link of 100 Mbit/s, puts have a p99 of 13; 13; 22 ms (`bench/full_link.py`).

## Loading the site

This section was not measured again for this release.

| 75,000 chains | Command | Seconds |
|---|---|---|
| In changeovers of 200, two at a time for each controller | `hollowmere replay` | 2.2; 2.2; 2.3 |
| From one file, through one controller | `hollowmere apply -f` | 10.7; 10.5; 11.2 |
| As the first row, all fully protected; 923 to 953 find no room | `bench/protected_load.py SITE --agents 32` | 11.1; 11.7; 10.5 |

With all chains protected, the largest controller's memory peaks at 1,768; 1,838; and 1,631 MiB.

## Outages with batches

The p99 in milliseconds. The first column is from before [the threads were deleted](threads-and-tricks.md#all-deletions-together). No run revoked a chain.

```sh
hollowmere bench --seed 7107 --part outage        # the first column
bench/batched_outages.py build/bin/hollowmere     # the others: wide links, 24 agents, a quarter of the frames
```

| Failure | The steelworks | 3,000 plain chains | 8,000 batched chains |
|---|---|---|---|
| One edge node | 80; 80; 80 | 70; 80; 70 | 90; 90; 80 |
| Eight edge nodes and the leader | 110; 120; 120 | 110; 110; 110 | 130; 140; 140 |
| A switch | 140; 140; 140 | 130; 120; 120 | 190; 190; 210 |
| An area's 40 edge nodes | 160; 150; 150 | 140; 140; 130 | 250; 280; 260 |

**Forty nodes miss the aim of 110 ms. Batched chains miss theirs, of 20 ms more than plain ones,** except for one node. A failure displaces nearly three times as many.

## Protected chains, with no controller

One run, with 4,000 [fully protected](../docs/protection.md) chains and all controllers stopped. Misses from jitter are
left out, and so are chains whose status lists the part as `exposed`. The table was not measured again for this release.

```sh
bench/switch_over.py WORKS edge:10 link:4 switch:2
```

| Failure | Deadline | Chains | Cycles that each lost |
|---|---|---|---|
| An edge node | under 50 ms | 27 | 2 or 3 |
| | 50 to 100 ms | 26 | none for 20, and 1 for 6 |
| | from 100 ms | 25 | none |
| A link | any | 156 | none |
| A switch | any | 1,402 | none |

No chain lost more than its `gap_us`, and no chain elsewhere lost anything.

On 34 virtual machines, `bench/machines_switches.py` stopped the twelve switches of a backbone ring in turn, with the controllers running. Of 7,196 crossings by fully
protected chains, 19 lost one cycle and one lost two, in one run. None passed its `gap_us`.

## Pauses

All three controllers are paused for 0.3 to 30 s, or in every third round killed and started that much later. They have 2 cores each, and TLS
to 524 agents with 3,700 chains. In every other round an edge node stops too.

```sh
hollowmere generate works --chains 3700
bench/controller_pauses.py local works --rounds 50 --traffic 0.1
```

| Where | Rounds | With a revocation, or a count that fell | With healthy chains displaced |
|---|---|---|---|
| One machine, which other work kept busy | 50 | 0 | 0 |
| 34 virtual machines, several of which stalled for over 35 ms | 20 | 0 | 6 |

**That misses the aim of none.** All but one of those alarms came with a stall of the accused machine. The final verdict on the stopped node came 0.7 to 1.1 s
after a pause, **and 2.6 to 4.1 s after a restart**, for the handshakes.

## Repairs on full plants and sites

This section was not measured again for this release.
The time from a failure until its last chain is running or revoked, as a client reads it in the event stream. The last column is
the 99th percentile of another client's puts at the same controller meanwhile. Processes that fail as a whole get SIGSTOP, and
the other parts are silenced by the fault socket. Each cluster ran on one AMD EPYC virtual machine with nothing else on it.

```sh
hollowmere generate works --chains 5000 --seconds 0
bench/failover/repairs.py build/bin/hollowmere works --stages 3 --fail 'a1-edge*' --agents 32 --traffic 0.1
```

| Plant and failure | Cores | Runs | Slowest, s | Other puts, ms |
|---|---|---|---|---|
| The steelworks, full of three-stage chains; an area's 40 nodes | 8 | 3 | 1.17 to 1.22 | 3 |
| The same, with each controller on 2 cores (`--cores 2`) | 8 | 3 | 1.20 to 1.40 | 7 to 12 |
| The steelworks with 3,000 chains of eight stages; an area switch | 8 | 3 | 0.95 to 1.03 | 8 to 10 |
| Ten full steelworks of three-stage chains; 40 nodes | 32 | 1 | 1.35 | 10 |
| A site of rings and daisy chains with 75,000 chains; eight area switches and the leader | 32 | 2 | 1.23 to 1.24 | 78 to 92 |
| The same site; 10,000 chains at once, of which 3,900 have no place (`--displace`) | 32 | 2 | 1.41 to 1.50 | 81 to 98 |
| The same site with 1,000 agents; one agent (`--fail-agents`) | 32 | 2 | 0.95 to 1.01 | 9 to 19 |
| A site of trees at 20,000 changes a second; 300 nodes and a follower, with the other on 2 cores (`--starve`) | 32 | 2 | 1.61 to 1.91 | 1,040 to 1,310 |

`bench/failover/forecasts.py` holds `what-if` against the real failure. They named the same chains for 200 of 200 parts of a full
steelworks, and for 99 of 100 with three-stage chains. The exception was an area switch, with 264 foretold and 260 revoked.

## Protection after a switch returns

When an area switch of the steelworks returns, the last of 108 to 479 fully protected chains has its protection back after 0.10 to 0.29 s
(`bench/failover/protection_returns.py --traffic 0 --agents 24 --how socket`, on a busy machine).

## Real frames in changes and batches

The table adds to [the figures](earlier-figures.md#real-frames), and was not measured again for this release. With no jitter at all, the least deadline over six links would be 2 ms.
In the run of ten minutes the host held single hops up for as long as 26 ms.

| Case | Stolen | Deadline | On time: all, and the worst chain | Latency p50, p99.9 |
|---|---|---|---|---|
| 40 chains for 10 minutes, beside the simulated steelworks | 3.7% | 32 ms | 95.4%, 94.9% | 1.9, 37 ms |
| 10 chains for 30 s, while a neighbour floods and 32 processes spin | 0.3% | 20 ms | 99.96%, 99.90% | 17, 18 ms |
| The same programs over plain UDP, beside that neighbour | 0.1% | 20 ms | 59.5%, 18.3% | 0.3, 55 ms |
| A drain that moves 5 chains | 0.1% | 20 ms | No result lost | 17, 17 ms |
| A stopped node under 6 protected chains | 0.1% | 20 ms | Gaps of 20 ms, with a `gap_us` of 50 ms | |

**Changes on full nodes.** `chrt -f 5 bench/attached_changes.py` makes 1,000 random changes of program, size, phase, period, node and protection, on three
full nodes of one lane. All 8,035 numbered frames reached their sinks once and in order, and none of 15,695 turns overlapped another. Without `chrt`, on a machine
with a load of 60, four turns began so late that they did.

**Batches on one core.** `examples/batches/demo.py` admits cameras at 20 frames a second until one is refused, for a network of 12 million weights in OpenCV.
It then checks 10 s of results by the wall clock. These are three runs at real-time priority on a 32-core machine with a load of 70 to 90.

| | Cameras | Results right and on time |
|---|---|---|
| Frame by frame | 6, 5, 4 | All |
| In batches of up to 8 | 16, 16, 12 | 99.25%, all, all |

The other work slowed memory, which favours batches. On a calmer host the network's median times gain 2.2 times. No GPU was used.

## Planning

This section was not measured again for this release.
Seconds for the whole command, in three runs, on a 32-core AMD EPYC virtual machine that other work kept about fully loaded. The other
plant has a tenth fewer edge nodes.

```sh
hollowmere generate works --seconds 0     # or with --chains 5000, or --edge-nodes 10000
bench/failover/planning.py build/bin/hollowmere works --agents 8 --traffic 0
```

| Command | Steelworks, 3,000 chains | The same, offered 5,000 | Site, 75,000 chains |
|---|---|---|---|
| `what-if --all` | 0.32 to 0.45 | 0.76 to 0.79 | 8.7 to 10.3 |
| Its processor time | 2.2 | 5.6 | 103 |
| Another client's dry runs, p99 with it and without, in ms | 48, 20 | 60, 40 | 58, 41 |
| `capacity`, with `--new-sources` or without | 0.02 to 0.05 | 0.02 to 0.03 | 0.16 to 0.36 |
| `plan --plant` | 0.10 to 0.16 | 0.33 to 0.60 | 3.5 to 4.5 |
| `schedule` of `get -o json` on the other plant | 0.15 to 0.22 | 1.0 to 1.3 | 5.2 to 5.4 |
| `validate` of the plant as CSV | 0.01 to 0.02 | 0.02 | 0.19 to 0.34 |

On the site, `what-if --all` takes about 1.4 GB more of the controller's memory while it runs.

## Changeovers

This section was not measured again for this release.
Seconds for the whole command, on a 32-core AMD EPYC virtual machine that other work kept about fully loaded. A line is a tenth of the
chains. In its changeover a tenth of those give way to others, and the rest send 5% more.

```sh
hollowmere generate works --seconds 0     # or with --edge-nodes 10000, and then --traffic 0.01 --notice 30 below
bench/changeovers.py works
```

| Command | Steelworks, 3,000 chains, three runs | Site, 75,000 chains, one run |
|---|---|---|
| `apply -f DIR` of all chains; `plan --prune` of them | 0.76 to 0.86; 0.33 to 0.41 | 26; 7.9 |
| `get -l`; `retire -l` of a line | 0.03 to 0.04; 0.05 to 0.07 | 0.37; 1.4 |
| `plan --prune --save` of a line | 0.10 to 0.14 | 2.1 |
| `apply` of that plan; of its undo file | 0.16 to 0.18; 0.15 to 0.19 | 2.9; 2.2 |
| `apply --at`, until ready; `cancel` | 0.14 to 0.25; 0.02 to 0.03 | 3.0; 0.10 |

The ledger recorded each switch 13 to 19 ms after its time of day, and no chain that carried frames lost a cycle.

## Single features

These stood in the manual until 0.7.0, which now has one line for most. Unless they say otherwise, they are from an idle 32-core virtual machine.

### Pictures beside control loops

`bench/planner/mixed_plants.py BINARY FOLDER --seeds 101 102` plans plants that mix periods of 4 ms to 1.2 s, with pictures of up to 25 MB. The two campuses have one seed each.
The chains come in random order. The *best* is the most that any order held. The *bound* comes from a linear program that ignores deadlines and may pick the smallest chains.

| Plant | Chains held | Of the best | After 10,000 changes | Of the bound | With `--load 1.5`, of the bound |
|---|---|---|---|---|---|
| Two server rooms | 1,428; 1,711 | 99.9; 99.9% | 100; 100% | 99.9; 99.9% | 97.1; 98.5% |
| A campus of 20 buildings | 14,756 | 99.9% | 99.9% | 99.9% | 98.2% |
| Rings of 1 Gb/s | 1,296; 1,314 | 97.9; 97.7% | 98.0; 98.1% | 96.6; 96.0% | 93.6; 93.6% |
| `generate --topology campus --edge-nodes 200` | 2,897 | 98.9% | 99.2% | 97.1% | 94.4% |

**The rings miss the aim of 98% of the best.**

### Cameras on one lane

With [made-up times](batches.md#cameras-that-are-triggered-together), one lane holds 92 to 100% of the cameras of one kind that a simulated batcher serves, which proves nothing.
**Cameras of 100 and 40 Hz together reach only 71% where their phases are free, against an aim of 90%.** A grant has the same slots in every period, so a batch of each kind must fit into 5 ms.

### Entries in the switches

`bench/way_tables.cpp` counts what the [trees](../docs/switches.md#trees-and-ways) of seed 1 ask of the median switch and of the fullest. An industrial switch cannot hold a campus's static entries, so such a plant needs routes.

| Plant | Trees | Static entries | Routes, with a default for each tree |
|---|---|---|---|
| Steelworks | 5 | 6,683; 7,720 | 45; 2,781 |
| `rooms` | 4 | 7,443; 7,767 | 80; 1,644 |
| `rings` | 32 | 15,493; 44,665 | 387; 15,417 |
| `campus` | 9 | 125,109; 150,706 | 135; 37,693 |

### What batches buy

`bench/batches.py BINARY FOLDER --seeds 21 22 23` fills 400 edge nodes with wide links. Deadlines leave time for a full [batch](../docs/batches.md), and the *limit* is what would fit with as few batches as can be, if lanes could be divided at will.
**The batches' times are made up after published curves. We have run them on no GPU.**

| Programs | Without batches, of the limit | With them | Gain, times |
|---|---|---|---|
| Twelve, mostly small models | 45–52% | 97% | 1.9–2.1 |
| The same, with `"protection": "edge"` | 44–50% | 93% | 1.9–2.1 |
| Detectors | 74–79% | 97% | 1.2–1.3 |
| 400, mostly rare | 45–50% | 91–93% | 1.8–2.0 |

On the steelworks' usual links batches gain 1.2 to 1.4 times. Where links run out even without them, between 1.6% fewer and 1.6% more chains fit.

### What protection costs

Of `hollowmere generate works --chains 6000`, `protection_bench works none standby edge full` holds 4,540 unprotected chains. It holds 97% as many with
`"protection": "edge"`, 64% with `"full"`, and 49% with a standby.

### What ladders buy

`bench/planner/compare.py strategies works strategies.svg` compares five [ways to allow for jitter](../docs/internals/planner.md#other-strategies) on `generate works --chains 4600 --seconds 0`.
Every link has 2 ms of jitter at p99, and each chain is simulated for 100,000 cycles.

![Chains admitted and cycles on time, for five strategies](strategies.svg)

### A zone goes dark

In `bench/zone_outage.py ROOMS east --agents 20`, 442 chains of the two server rooms ask for [`zone` protection](../docs/protection.md). Then one room goes dark.

| | An agent on each switch | Passive switches |
|---|---|---|
| Chains that get it; the aim is 420 | 432; 436; 434 | **402; 402; 407** |
| Out for more than 30 ms and more than one period, with the controllers stopped | None of 269; 270; 274 | None of 230; 228; 242 |
| The same during a changeover | None of 269; 272; 278 | None of 230; 228; 241 |

### Failures and paced streams on Linux bridges

| Failure | Times | Slowest until `running` | Slowest until `revoked`, for a chain with no other way or room | Cycles lost by other chains |
|---|---|---|---|---|
| A cut in the ring | 10 | 664 ms | 966 ms | 0 |
| A dead switch | 10 | 502 ms | 974 ms | 0 |

In one `make demo-real`, [the pilot line](../docs/switch-setup.md#try-it-on-one-machine) had all 207 results on time during a copy of 800 MB. A cut, and the loss of the cameras' host, left gaps of 133 to 201 ms.

`bench/paced_streams.py` has one server take in paced streams over loopback, and send them on. There, 24 streams of 20 Mbit/s had all 3,648 frames on time in three runs, and one of 950 had 151 of 152.
Both took half a core. Four of 1,000 had 99.5% on time.

### State and params

`bench/state_cost.py` passes one chain through two agents and a Python stage at 50 frames a second, on a busy machine. The table has the processor time that a frame took, in microseconds.
Most of it is for waking up, which varies more than the smaller cases differ.

| The chain has | Both agents' carriers | The stage |
|---|---|---|
| None of these | 1,304; 855; 867 | 360; 263; 266 |
| The time of its picture | 1,144; 930; 877 | 317; 289; 272 |
| `params` of 4 kB, parsed in each turn | 1,123; 867; 881 | 396; 336; 346 |
| A state of 4 KiB | 847; 973; 905 | 274; 284; 274 |
| A state of 64 KiB | 1,270; 1,356; 1,519 | 295; 295; 310 |
