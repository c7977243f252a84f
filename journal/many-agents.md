# An agent on each of 15,000 machines

**The problem.** The site had only been run with 1,000 agents, and deployed it has one for each machine. Release 0.4.0 was measured with up to 14,237, on 14 cores
that the controllers shared with the agents (`bench/scale/agents.py` is that rig, tidied):

| What | 0.4.0 |
|---|---|
| 14,237 agents start together | 3,943 of 42,711 connections after 110 s, and no longer rising |
| The manual's rolling restart, 4,000 agents | 2,322 had no controller, and a repair took 4 s |
| A follower falls silent as 40 nodes fail, 8,000 agents | `failed` after 4.4 and 1.6 s |
| `what-if --all` | 16 s, memory from 1.0 to 2.8 GiB, and 309 chains displaced by starved agents on its host |

**How far to trust the figures below.** All are single runs with light agents, on a 32-core virtual machine whose load from other work was 30 to 80. Counts, memory and processor times mean
something there, and wall times are upper bounds. "Before" is 57dca15e. The host's OpenSSL prefers P-384.
[Later runs on an idle machine](the-target-live.md#15000-agents) reached 15,000.

## Handshakes

The listener let one agent in every 3 ms, since a handshake ran on a thread that also answered heartbeats. Its line of 4,096 was 12 s long, and agents give up after 10.
All others were dropped, and dialled again at once.

| Option | Verdict |
|---|---|
| A shorter pause | The handshakes would still take the heartbeats' threads. |
| Shake hands on another loop, and move the connection | Asio's TLS stream is tied to its loop by its timers. |
| Let a window of agents in at a time | A slow agent holds its place, so it needs a timer as well. |
| **TLS as a filter of bytes, whose steps any thread can take** (`net/tls`, `net/handshakes`) | Chosen. The threads' queue is the line, and the socket never moves. It also drops the stream's buffers. |
| Choose X25519, at 0.2 ms in place of 1.7 | Not done. The host's OpenSSL settings are its owner's. |

| 4,000 agents start together | Before | With this change alone |
|---|---|---|
| All have a table | 5.2 s | 3.0 s |
| All 12,000 connections | 17.3 s | 6.6 s |
| Dials | 16,121 | 12,000 |
| A controller's memory, with no chain | 710 MiB | 315 MiB |
| With 75,000 chains | 1,575 MiB | 1,045 MiB |

With 13,100 agents, all 39,300 connections now come, but **the aim of 10 s was missed**: all had one after 13 s, and a table after 37 s. The host's load was 45, and the rig up to 332 ms late.
Loading the chains then did not end within the minute that was left of that run. In a second run, at a load of 103, there were 22,210 connections after 30 s.
Each controller then got about three cores, and its `agents` threads took most of that from the handshakes. Neither run tells the product's limit from the host's.

A handshake costs a controller 2.9 to 3.2 ms. So three controllers of 8 cores need at least 1.9 s to give 15,000 agents their first connection, and **K25 stays open** at that size.

**Backoff** applies only to an agent that has another controller. A roll call ends when nobody has answered for 300 ms, so an agent with none that paused for longer would be taken
for absent. It needs none either: the storm came from being dropped, and a line with no limit drops nobody before 8 s.

**A wrong guess.** The threads first ran at niceness 3. After a restart of all controllers they then competed with loading the ledger, and the first decision came after 4.3 s. They now run at 10, which has not been measured yet.

## Readiness

A controller was ready when it had caught up. It now also waits for every agent that the ledger takes to be alive. With 4,000 agents, the rolling restart left 2,092 with no controller before, and none after.
Each restart takes 3.4 to 4.1 s in place of 1.8 to 2.4.

Counting the agents that are heard by relay was the other option, but that count is 0 just after a start. The wait ends for good, or a load balancer would drop a controller whenever an agent restarts.
The command line used the same probe to choose a controller, so the old test lives on as `serving=true`.

## Tables

Whole tables were made on the threads that answer heartbeats. Late answers made agents move again, which asked for more tables.

| Option for resuming | Verdict |
|---|---|
| Keep the recent changes, and play them again | Each controller pays for it at every change, and has little of it after a restart. |
| Keep the last revision that touched each node | It also costs at every change, and a busy switch never gains. |
| **Send the chains whose revision is later than the agent's, and the ids of the rest** | Chosen. It keeps nothing, and the agent notices a grant that it lacks. |

The price is a scan of all chains for each batch of agents, on the `tables` thread. The next batch gathers meanwhile. With 4,000 agents and a follower silenced as ten nodes failed, the slowest
repair took 0.42 s, `failed` came after 0.92 s, and no verdict was false. The thread and the bookmarks were not measured apart.

The simulation holds each table that an agent takes against the history. 200 seeds resumed 868 tables. In the first version an agent also resumed after a stall of its own, and a source did not go through its kept
grants again. One seed in 150 then lost cycles after its source's clock had stepped. The cause was not traced, but a whole table does both, so both were put back.

**A change of the plant** gave every agent a whole table. Now each slice is made again, and sent only if its digest differs. **The stall is not mended:** adding one device still held decisions up for 335 and 542 ms,
during which 751 and 1,985 tables were sent to agents that changed controller. In a profile, the `controller` thread had about 130 ms of fresh pages of memory, and 50 ms of `ChainStore::note_links`.

**K24.** An agent sent only keep-alives while it read a long frame. It now reads its socket and passes frames after each millisecond, and a table comes in parts of 256 grants so that decoding it is no long step either.
It answers no neighbour's question about a grant meanwhile, since half a table would call a grant removed that has yet to come. A very large slice is still one step ([N61](bugs/n61-many-devices.md)).

## Heartbeats

| Percent of a core in a follower's `agents` threads, 4,000 agents | |
|---|---|
| Before, on two threads | 73 |
| The new TLS, on six threads | 82 |
| And each thread looks at its sockets only once a millisecond | 81 |
| The same, with one of three controllers down | 119 |

So **heartbeats did not get cheaper**, and the pause was taken out again. The profile is flat, and half of it is in the kernel. What was gained is that the threads
now fit the cores: 15,000 subscribers should take about 4 of the 6 that a controller of 8 cores has for them, where it had 2. The aim of 1.5 cores needs fewer heartbeats. Answering only every third
was not tried: an agent would notice a silent controller 200 ms later, and the leader would meanwhile take all of that controller's agents for overdue.

## `what-if --all`

Its allowance counted only slots, and it took every core. It now counts a thread's indexes too, within 512 MiB and half of the cores. On the site the controller's memory went from 992 to 1,439 MiB,
and no chain was displaced. It took 35 s.

## The rules in 0.7.0

### Offers

An agent keeps a connection to every controller. It **subscribes** to one of them, which sends it the table of its
grants and then every change. One that comes from another controller [gets only what it has missed](../docs/internals/architecture.md#the-agents-feed). Each controller answers heartbeats with an **offer**, and the agent takes the best:

| Offer | Made by | The agent |
|---|---|---|
| follower | A follower that has applied all that the leader had 300 ms ago. | Prefers it. Each agent has its own order among the followers, which spreads them. |
| leader | The leader. | Takes it while no follower makes an offer. |
| none | A controller that has no leader, is cut off from it, or lags. A silent one counts as this after three heartbeats. | Leaves as soon as another makes an offer. |

So a follower that is stalled, starved or cut off loses its agents by one rule, and gets them back when it has recovered.
With no offer at all, an agent runs the table that it has. It keeps a silent connection for as long as the controller's host acknowledges
what it sends, so a paused controller wakes to no handshakes. Otherwise it dials again after 2 s.

### The line for handshakes

A TLS handshake computes for up to 3 ms, so a controller does that on threads of its own, one for each core (`net/handshakes.h`). The agents wait for
them in a line that has no limit. A handshake that has begun goes first. The rest go by the controller's rank in each agent's own order, which its greeting gives,
so restarted controllers each let in a different third of the agents first. An agent gives up after 10 s. The line therefore begins nothing for one that has waited for 8 s, or has hung up.

An agent that has lost all controllers dials them 120 ms apart, and tells its neighbours to expect stalls, since the handshakes load its host. It tries again
after 50 to 100 ms, since a roll call would take a longer pause for absence. One that has a controller tries the others every 0.5 to 1 s. Each wait in vain doubles that pause, up to 4 s.

A controller that has started is **ready** once every agent that the ledger takes to be alive has connected to it (`feed/returning_agents.h`).

### The agents' feed

Each agent subscribes to one controller, a follower if one is current. It gets only its own nodes, their links and the grants
that pass them. Above 4,000 new grants a second, that news waits up to 60 ms to share a write, and probes move on only at the
agents' ticks. News of a repair never waits for that.

Each write ends with a *bookmark*: the revision that the agent's table has reached, and a digest of its slice of the plant. An agent that subscribes again sends its last bookmark.
If the digest is still right, its new table has only the chains that have changed since, and the ids of the grants that it keeps. That takes no history, so it also works after all
controllers have restarted. An agent that has followed its neighbours' word, or lacks a grant that it should keep, asks for a whole table.

The `tables` thread makes slices and tables from a view, in one scan of the ledger for all agents that are waiting. An agent's later news waits for its table, but the answers to its heartbeats do not.
