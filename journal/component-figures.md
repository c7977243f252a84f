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
32-core virtual machine that other work kept busy. [`bench/api/pages.py`](../bench/api/pages.py) has the commands.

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
| The same, at a period of 500 ms | All | 4 | 504 |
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
