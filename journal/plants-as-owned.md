# Generating the plant that users own

**The problem.** Our figures came from plants with an agent on every switch and simulated frames. With passive switches, hosted devices and attached chains, release 0.6.0 held
10 to 56% of the chains of four plants that it had not been tuned to. A first redesign of the ports then matched agent switches on our own generator, and still held only 50 to 89% on those plants.
So the generator was too kind, and tuning on it would have misled us again.

## What the kind plants lacked

| They had | Real plants have | Why it matters |
|---|---|---|
| Loops with slack, and few standbys | Virtual PLCs whose deadline is their period, most with a standby | A hosted loop's standby crosses four segments in 4 ms, beside pictures. |
| Servers near their cameras | Two central rooms behind spines with shared memory | The bursts of a whole site meet in four memories. |
| Short ways, and 512 kB a port | Rings of 20 switches with 16 to 128 kB | Bursts grow at every port. |

`halls` has the first two, and `conveyors` the first and the third. Both reuse the campus's tasks and stations (`lab/workload/floor.h`). Their tasks are our own guesses and copy no plant that we measure on.

## Options

| Option | Why, or why not |
|---|---|
| Add the hard cases to `campus` | `hollowmere bench` and every earlier figure could no longer be compared. Six recipes of the older topologies still give the files of 0.6.0, byte for byte. |
| Write them in `bench/planner/plants.py` | Quicker to write, but users and the live benchmarks could not reach them with one command. |
| **New topologies in `generate`, with `--hosted --attached` for all** | `--hosted` calls the code of [`assign`](assign.md), so a benchmark measures what an owner would get. |

`--attached` states a `carry_mbps` of twice an agent's links. With the default of 2,500, the plant with agent switches would hold almost nothing, and be no yardstick. So these figures say nothing about what an agent can carry.

## Are they hard enough?

Release 0.6.0 on seed 11, with one class and every device in tree 0:

| | Offered | Held | A plan, mean and p99 |
|---|---|---|---|
| `halls` | 1,456 | 174 | 114 and 813 ms |
| `conveyors` | 1,400 | 502 | 40 and 524 ms |

That is as bad as on the outside plants. [Figures](../docs/figures.md#on-passive-switches) has what they hold now.

**Agent switches are an odd yardstick on `conveyors`.** They refuse most loops with a standby, since each of 20 hops costs slots, and they have no limit on memory. Passive switches hold those loops, and run out of memory on the
rings with 16 and 32 kB. So the two forms refuse different chains, and the share hides that.

## Protection that is empty

A stage on its camera's host gets no fallback, since the host is `exposed` anyway. The planner likes that place, as it saves sending the picture twice. Such a chain counted as protected, and had nothing.

| Option | Why, or why not |
|---|---|
| Keep the stage off the host | The chain would then depend on two servers instead of one, and still stop with the host. It would look better and be worse. |
| Say `protection_missing` | That means that something can be restored. It would need attention for ever, and repairs would keep trying. |
| **Say what a dead host costs, and count such chains apart** | `host_loss` is worked out from the grants when a status is written, so nothing is stored. |

Thin streams [have since left their hosts](hosted-plans.md#protection-off-the-host). Real protection needs a camera that sends to two hosts, or a handover that needs no controller. Neither is built.
