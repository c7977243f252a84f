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
