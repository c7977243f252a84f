# The figures of 66dbdd8

These stood in the manual until the controller was rebuilt. "Present" means 66dbdd8 here. Some were
[measured again](rate-after-the-rebuild.md); the comparison with etcd, the soak, the commands and all runs on separate machines were not.

All figures are from otherwise idle 32-core AMD EPYC virtual machines, with the controllers, the agents and the clients
on one machine: three controllers, plain HTTP on loopback, real syncs (about 0.2 ms), and plants two thirds full with uneven
traffic. The **steelworks** has 400 edge nodes and 3,000 chains, and the **site** 10,000 and 75,000. Unless a row says
otherwise, 1% of the chains carry frames, and the site has 32 agent processes. Each run's ledger passed `verify`.

```sh
sudo apt install etcd-server nghttp2-client
bench/scale/run.py ROW...      # --works DIR and --site DIR take your own workloads
```

The runs here were given workloads of those sizes; without them the script generates its own. The machines' hosts have other
tenants, and rates differ by up to a third from run to run. Figures has the comparison with the baseline.

## Against etcd

etcd is Debian's 3.4, with three members, 300-byte values and gRPC straight to the leader, measured just before each run.
The targets are half of its wait and twice its rate. The fourth run was on another machine.

| Measure (`ROW`) | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| One client to `admitted`, p50 / p99 in ms (`one-client`; steelworks, 8 agents) | 0.43 / 0.71 | 0.71 / 3.02 | 0.50 / 0.77 | 0.41 / 0.63 |
| etcd's put | 0.95 / 1.48 | 1.25 / 2.09 | 1.03 / 1.78 | 0.88 / 1.38 |
| **As a share of etcd's** | 46% / 48% | 57% / 144% | 48% / 43% | 46% / 45% |
| The same with 524 agents and all frames | 1.12 / 1.86 | 1.62 / 3.02 | 1.42 / 2.31 | 0.89 / 1.44 |
| Decisions a second on the site (`saturation`) | 67,700 | 65,500 | 68,000 | 74,900 |
| etcd's puts a second | 38,100 | 36,800 | 35,900 | 50,100 |
| **As a multiple of etcd's** | 1.8 | 1.8 | 1.9 | 1.5 |

The wait meets its target in three runs of four, and **the rate misses it**.

- **One client** sends each request as soon as the last is answered. At the steelworks' own 8 changes a second, a request
  takes about 2 ms (`bench/wait_and_rate.py`).
- **Saturation** gives each side 256, 1,024, 2,048 and 4,096 clients, and takes its best. Ours is at 1,024, with a p99 of
  about 40 ms. At most 7 requests in a run found no room.

## The other targets

| Measure | `ROW` | Target | Measured |
|---|---|---|---|
| To `running` with 524 agents and all frames, p99 | `one-client` | 50 ms | 5.4, 8.4, 6.1 and 3.9 ms |
| The site at 20,000 changes a second with 1,000 agents, p99 to `admitted` | `burst` | 50 ms, no backlog | 21, 13 and 15 ms; over within 16 ms of the last change; none refused |
| The same while the leader and 100 nodes fall silent: the slowest repair | `burst-with-faults` | 2 s | 243, 230 and 212 ms; none revoked; p99 to `admitted` 94, 68 and 86 ms |
| With TLS and 1,000 agents, a follower stalls: until the last of its 500 agents has a new table | `herd` | none set | 515, 504 and 498 ms; with two of five controllers, 482, 481 and 478 ms; no node `unreachable` |
| Every request over one backbone link | `hot-link` | half the rate | 64,400 a second, against 57,900 over sixteen; none refused, longest wait 65 ms |
| Loading 75,000 chains | `restart` | 5 s | 1.9 s |
| Restarting all controllers with them | `restart` | 5 s | 0.6 s; 1.4 s after 200,000 changes |
| A controller's memory under keyed changes | `soak --soak-seconds 600` | 1 GiB, flat over 5 million | Peaks of 913 MiB in the first 4 million, rising to **1,051** by 43 million |
| Its disk | the same | flat | Peaks of 317 to 338 MiB |
| Elections in those 10 minutes, at 71,200 decisions a second | the same | none | none |
| Longest wait during a snapshot, at 10,600 decisions a second | `stalls` | 20 ms more | 14 ms, against 4 to 14 ms in other seconds |
| The same during `GET /v1/ledger` | `stalls` | 20 ms more | 12 ms |

- **In the bursts** a chain is `running` after 86 to 94 ms at the median, since [a flood rides on the agents' ticks](../docs/internals/architecture.md#the-agents-feed).
  There was no false alarm, and healthy chains lost no cycle but to jitter. They need the whole machine: the idle agents take
  about 10 cores, and beside 9 cores of other work the p99 was 0.9 s. All of the site's frames would need about 27 cores more.
- **`stalls`** times one probing client. Among the 32 other clients, the slowest request took 25 ms.

## What sets the rate

Every controller applies every decision on one thread. At saturation that runs for three quarters of the time, on followers as on the
leader, and waits for a core for a tenth. So more controllers add safety and not speed, and planner threads help only up to about two.
These are single runs on a busy host, where the default gave 50,200 and 51,500.

| Planner threads (`threads`) | 0 | 1 | 2 | 4, the default here | 8 |
|---|---|---|---|---|---|
| Decisions a second | 34,600 | 48,800 | 64,400 | 50,200 | 45,900 |

| Controllers (`controllers`) | 1 | 3 | 5 |
|---|---|---|---|
| Decisions a second | 51,100 | 51,500 | 47,300 |

## Commands

Seconds (`commands`). The API's own calls and 1,000 watchers are timed in [the components' figures](component-figures.md#the-apis-calls), and `simulate` in
[the same page](component-figures.md#the-simulator).

| Command | Steelworks | Site |
|---|---|---|
| `up`, new (524 and 32 agents) | 1.30 | 0.70 |
| `up`, resuming | 2.16 | 1.30 |
| `down` | 0.37 | 0.24 |
| `status` | 0.02 | 0.02 |
| `get`, every chain | 0.10 | 1.40 |
| `explain` | 0.03 | 0.05 |
| `plan`, 1,000 moves | 0.21 | 0.35 |
| `apply`, 1,000 moves | 0.48 | 0.47 |
| `retire` | 0.04 | 0.20 |
| `what-if`, one node | 0.03 | 0.75 |
| `drain`, one node | 0.24 | 0.58 |
| `verify` | 0.06 | 1.63 |
| `schedule`, the load and its changeover | 0.09 | 7.68 |
| `init --backup` | 0.04 | 0.39 |

## Against the baseline

On otherwise idle 32-core AMD EPYC virtual machines: the baseline (commit `213c792`) and the present version in turn, three times each.
Every run is listed. [Commands](../docs/commands.md) describes the parts of `bench`, whose checks all passed. The host was busy during the
baseline's second run and the present version's third.

| `hollowmere bench --seed 59` | Baseline | Present |
|---|---|---|
| Chains held, tree of 400 edge nodes | 4,600; 4,600; 4,601 | 4,605; 4,610; 4,592 |
| Chains held, ring of 100 | 1,160; 1,156; 1,161 | 1,179; 1,169; 1,177 |
| Chains held, line of 100 | 1,140; 1,158; 1,159 | 1,181; 1,172; 1,167 |
| Outage p99, one edge node, ms | 70; 80; 70 | 70; 80; 70 |
| Outage p99, 8 nodes and the leader, ms | 220; 230; 220 | 110; 110; 100 |
| Outage p99, a switch, ms | 110; 110; 110 | 120; 120; 120 |
| Outage p99, 40 nodes, ms | 110; 120; 130 | 140; 120; 140 |
| Revoked | 0 | 0 |
| One client to `admitted`, p50, ms | 1.42; 2.04; 1.62 | 1.21; 1.24; 2.19 |
| The same, p99 | 2.33; 5.82; 2.77 | 1.95; 2.17; 7.73 |
| One client to `running`, p99, ms | 6.4; 17.9; 6.7 | 5.2; 5.6; 19.1 |
| Decisions a second at saturation | 38,600; 35,100; 35,800 | 63,000; 62,700; 54,100 |
| Their p99, ms | 33; 48; 40 | 22; 20; 27 |
| Puts refused meanwhile | 2; 0; 0 | 3; 5; 3 |

The present version's runs of these rows are in Performance. The baseline took turns with the first three.

| `bench/scale/run.py` | Baseline |
|---|---|
| `one-client`, p50 / p99, ms | 1.04 / 1.59; 1.05 / 1.60; 1.02 / 1.51 |
| `saturation`, decisions a second | 39,100; 31,600; 36,700 |
| `burst`, p99 to `admitted` | The script failed twice; 39.5 s, with 1,921 puts refused |

The rate is about 1.8 times the baseline's, and the outage with the leader half as long. Chains held are the same on the tree, and 1 to 2%
more elsewhere. The outage after a switch or an area fails is one or two cycles longer.

## On separate machines

These are virtual machines on shared AMD EPYC hosts. Their network is a tunnel that uses their own cores, with a round trip
of at least 2 to 3 ms, and their speeds differ by up to a factor of two. Everything uses TLS, and every chain carries frames.
`bench/machines.py` starts the processes, and `hollowmere replay --endpoints` plays the scenario.

### The steelworks

Version 0.1.0, with three controllers of 8 cores, and 524 agents on 54 machines of 2 cores, during a changeover. One run of each fault. The outage is
the longest gap at the sink, for chains that had lost no cycle before.

| Fault | Chains that lost cycles | Revoked | Outage p50 / p99 / max, ms |
|---|---|---|---|
| A machine with 20 edge nodes is destroyed | 201 | 0 | 90 / 120 / 130 |
| An area switch's machine is destroyed | 174 | 0 | 90 / 140 / 160 |
| An area's 40 edge nodes are cut off | 290 | 0 | 120 / 160 / 170 |
| 20 edge nodes and the leader are cut off | 211 | 0 | 220 / 250 / 270 |

### A site of 25 steelworks

Five controllers of 8 cores, and 1,000 agents on 100 machines of 4 cores. After a load of 75,000 chains, four clients on two
machines send 20,000 changes a second for 10 s, on schedule whatever the replies: 133,101 puts in all. The versions took turns,
with the same clients. A range is over the clients.

| Version | Load, s | To `admitted` p50, ms | p99, ms | Puts refused | Displaced by false alarms |
|---|---|---|---|---|---|
| Baseline, run 1 | 4.0 | 331–1,310 | 1,433–2,664 | 212 | 4,861 |
| Baseline, run 2 | 3.7 | 11–39 | 257–1,552 | 0 | 916 |
| Baseline, run 3 | 3.4 | 38–47 | 239–730 | 0 | 407 |
| Present, run 1 | 2.8 | 21–23 | 188–1,324 | 0 | 260 |
| Present, run 2 | 2.8 | 16–20 | 68–863 | 0 | 51 |
| Present, run 3 | 2.9 | 20–29 | 79–1,316 | 0 | 1,920 |

All were on time in 99.992% of about 100 million cycles or more, with no miss but from jitter, and revoked nothing. The present version had
answered within 0.3 s of the last change, and the baseline within 3.9 s. **The p99 misses the aim of 50 ms**, and is no
better than the baseline's for the slowest client. Each of the present version's clients above 0.8 s had sent about 760 requests again; why is not known.

| One controller's disk at 200 operations a second, and at the peak | p50, ms | p99, ms | Puts refused for want of a healthy path | Fault to the last verdict | Revoked |
|---|---|---|---|---|---|
| The leader and an agents' machine are cut off | 29–33 | 165–205 | 565 | at most 1.4 s | 402 |
| An agents' machine is destroyed | 20–25 | 117–904 | 633 | at most 1.4 s | 408 |

The lost machine hosted cameras and PLCs too. Every other displaced chain ran again within 2 s, and all but one within 1 s. In every run
the ledger passed `verify`.

### A stalled controller in the burst

The same site and burst, with three controllers of 8 cores, 1,000 agents on 25 machines of 4 cores, and frames for a fifth of the
chains. Six seconds in, a follower with about half of the agents stops for 3 s, and the agents of 332 edge nodes are killed. The versions
took turns, but for the last row. The gap is at the sinks, over about 590 chains that lost cycles.

| Longest gap in s (chains revoked) | 5f5c97e | Present |
|---|---|---|
| Machines that keep up with the burst | 2.18 (311); 2.31 (278); 2.27 (267) | 1.32 (0); 0.89 (0); 0.87 (0) |
| The same, with the other follower held to 2 cores | 3.58 (500) | 0.80 (0); 0.82 (0) |
| Slower machines, on which requests wait 0.2 to 0.9 s at the median | not run | 1.62 (7); 1.45 (0); 0.96 (0) |
| The same, with the other follower held to 2 cores | 3.76 (271); 7.53 (533) | **2.19** (48); 0.84 (0); **2.60** (415) |

"Present" is dd6dd3f in the first two rows, a197e53 in the third and 6867599 in the last. **The last row misses the two seconds.** With
three controllers, a stalled follower leaves all the agents to one machine, and repairs then rest on its speed. With everything on one
overloaded machine, and that follower held to 1 or 2 cores for the whole burst, the slowest repair took 9 and 11 s. These trials have no
script here; [the journal](agents-herd.md) has the other versions' runs.
