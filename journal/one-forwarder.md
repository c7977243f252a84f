# One forwarder, and what was built on it

## The problem

Simulated and real frames had a forwarder each. They shared the arithmetic of a budget, but entering a hop, taking its slots, keeping a
frame and sending it on stood twice, with different rules. The seeded simulation proved one, and users' bytes took the other. Seats and
graphs would have had to be built into both.

## The shape

| Option | Why, or why not |
|---|---|
| One class, with a payload that is null for simulated frames | A held frame would grow from 48 bytes to 80, and an agent's time is cache misses. The dataplane would also have to know the programs' buffers. |
| A payload behind a type-erased pointer | One more allocation for each real message, and a conversion at each call of a program. |
| **A template on the message, with a driver of three virtual calls** | Chosen. `hold`, `pass_news` and `deliver` are all that differ: one driver waits for a tick, and the other for a timer. |

Where the rules differed, one had to win:

| | Simulated | Real | Now |
|---|---|---|---|
| A kept frame goes on if the defect was known before | its first chance began | its last chance | its last chance |
| A dropped frame is kept for the fallback | yes | no | yes, so the sink hears a cause and not `lost` |
| A silenced node loses what it keeps | yes | no | yes |
| Kept frames are let go | when the list is full | when they have no chance | after their last run |

Three lines still ask for the pace: a real frame cannot be switched after the event, must not wait for a defect's next notice, and is of no
use once its time has passed.

**It saved no lines.** The review guessed 400. The step removed 505 and added 590: the carrier lost `keep`, `send_on`, `enter_hop`,
`claim_slots` and its own catching up, but most of both files was always the drivers' own work, and the step also split a flow into places
and hops. The gain came afterwards: seats, joins and a graph's fallbacks were each written once, and passed their tests with real bytes at the
first run. An attached grant is still installed on both threads, since sinks count on one and timers run on the other.

A frame's `hop` on the wire was "the hop that it goes to". It is now read as a place, "the end of the hop before". For a line those are the same
number, so no datagram changed.

## What it costs

All on a machine whose 32 cores had a load of 30 to 140, so single runs differ by a sixth. The builds took turns.

| | Release 0.2.0 | Merged | With seats and graphs | Prefetching only local hops |
|---|---|---|---|---|
| `agent_cpu.py --edge-nodes 200`, cores | 0.30, 0.32, 0.34 | 0.35, 0.30, 0.31 | 0.34, 0.35, 0.33 | |
| The same, later | 0.38, 0.35, 0.38 | | | 0.35, 0.36, 0.34 |
| `payload_bench` at 60 kB, Gbit/s for each core | 12.5, 12.0, 17.2 | 17.2, 17.4, 17.7 | | |
| The same, later, with the changes of [real-hosts](real-hosts.md) | 11.3, 15.2, 18.0 | | | 17.2, 16.8, 16.8 |

The payload's difference is the machine's: the old build's own runs span it.

## Seats

The meter counts the frames that a batch has really held, and the next one spends only the slots that it adds. The sum is the same in any
order, so it does not matter that frames are served at ticks. The reserve's arbiter asks the same of the grants' batches and of the
fallbacks that come first. A fallback's seat is checked in every slot of its run, since where it lengthens the batch depends on who else comes.

With 1,000 protected stations on a busy host, false switches made that check 17% of the agents' time, as it went through all claims for each
slot. It now picks the rivals for a frame's slots first. Picking them was still 9% of one overloaded agent's time.

## Starting a graph

| Option | Why, or why not |
|---|---|
| One probe that tours the whole graph | About 100 crossings, each a tick in a flood. And a graph need not be connected. |
| A wave that waits at joins and forks | State and timers in every hop. |
| **One probe for each branch, and the controller waits for every source** | Chosen. A branch is a line, so the probe's code and its datagram stayed. |

Sources may follow different controllers, so they report to all, and the one that feeds the first source proposes the start.

I took it for harmless that each source starts by itself. The simulation showed two faults. A camera whose branch was ready sent frames
that no sink heard of while the join was loading, so an attached graph with several sources now always gets its first release from the ledger.
And in a move to another phase, one camera had heard of the new grant and the other had not, so a join fused frames of different times. Such a
chain now keeps its phase unless its spec changes or it is out anyway.

A graph's sinks are counted in rows of their own, named by the chain and the sink's index. So records, merges and checkpoints did not change.
A sink that a grant leaves out was never told to expect frames, and counted only from when it heard of its duty; the simulation found that too.

## 2,000 stations, live

The first 2,000 of `fill-stations` on 16 agents and three controllers, at a load of 60. Two edge nodes, an area's switch, two cameras and two
sinks were silenced in turn, two seconds apart.

| | |
|---|---|
| Admitted, and running | 1,947, in 0.65 s; the agents took 2.1 cores |
| Chains on healthy paths | 76 of 3.4 million cycles missed, all to jitter |
| Outage after the edge nodes, and the switch | 120 and 230 ms at the median, 260 and 320 at most; deadlines are about 200 ms, and what is on its way is lost too |
| Sinks beside a dead sink (47), or behind a spared camera (64) | 108 lost at most one cycle in a row. Three had a gap of 23, as long as the switch's; I did not trace them. |
| Stations that needed a dead camera | 26, revoked within 0.92 s |

**With `protection: edge` the same run failed**, at 16 and at 128 agents. `up` puts two area switches and two core switches into one process,
whose one thread was then always busy. Its keep-alives came late, that switched fallbacks, and those added to its load: a quarter to two fifths of
the cycles on healthy paths were missed. With 1,000 protected stations that process took 0.62 of a core, and one of 89,930 cycles was missed.
[Keep-alives first](keep-alives-first.md) has the real cause, and the cure.
