# Being slow brings no more work

## The problem

On 104 machines the passive campus collapsed before any fault. With 3,051 chains nothing was decided for 85 s, and with 13,576 the controllers had not recovered after five minutes. Two of them each took in 480 Mbit/s.

It was a loop. An agent whose answer was 15 ms late flooded its reports on silent links to all neighbours. Every agent put all that it held into each heartbeat, which grew from 0.1 to 10 kB.
Controllers passed whole heartbeats to each other. One thread read all of it, in the same queue as the log, and so answered later still.

**How it was measured.** Four scripts on four cores of a busy virtual machine, whose load was 40 to 150 on 32 cores:

| Script | Does |
|---|---|
| Overload | 140 agents, each of which stalls for 100 to 200 ms every 10 s. Each controller has 0.1 cores. All three are paused for 3 s. |
| Judging | 3,000 chains on passive switches. Three quarters of the agents lose the controllers, and nothing else changes. |
| Degraded | A trunk is lossy for a moment, and then a server dies ([N2263](bugs/n2263-revoked-beside-a-degraded-link.md)). |
| Stalls | 40 agents with 225 chains lose a tenth of their time, in stalls of 20 to 80 ms. |

## What each change gains

Semicolons separate runs. Each row includes those above it.

| | Overload: decided in 0.5 s, from 10 s after the pause | Mbit/s into each: before, in the first 10 s, and later | Judging: cores of the leader's thread, at rest and cut off |
|---|---|---|---|
| 0.6.0 | 4%; 5%; 8% | 1.3, then 35 to 54, then 41 to 68 | 0.011 and 0.243; 0.213; 0.247 |
| No relays while unanswered; paths stop at the first living neighbour | 100% | 1.3, then 3.3, then 1.3 | 0.014 and 0.074 |
| One way for reports, beats, slots, standing answers and digests | 100% | 0.8, then 0.8, then 0.9 | 0.012 and 0.065 |
| Each silent node and each switch judged once | 100%; 100% | 0.7, then 0.7 to 0.8, then 0.8 to 0.9 | 0.012 and 0.039; 0.042; 0.039 |

Degraded revoked 10 of 10 chains, and now none in three runs. Stalls displaced 459 times, and now 295 and 327 times, which is within its scatter.

With 3,932 light agents at rest and one controller down (`bench/scale/agents.py`, one run each, at a load of 125 to 150), the follower's `controller` thread went from 0.25 to 0.16 cores. Its `agents` threads took 1.35 and 1.42.
A dead server was `suspect` after 0.05 s, and `failed` after 0.91 s, in both. So the aims for 15,000 agents, 1.5 cores and 0.05 on that thread, are far from met, and that size was not run.

## Relayed reports: one way, not a flood

Dropping relays would bring back [K36](bugs/k1-k36-open-in-health.md): a node that loses the controllers and one link has its running chains revoked.

| Option | Why or why not |
|---|---|
| An unanswered agent carries no relays | Two lines, and it breaks the loop. But the flood among agents stays, and the answered ones carry it all. It was the first step. |
| A controller names the nodes that it misses, and their neighbours fetch those nodes' word | This was the plan, and it was not built. By the timers, a node is 150 ms late before it can be named, and the question then waits up to 100 ms for an answer to ride on. The leader misses a node from 200 ms on. So either running chains are displaced, or each real loss of a room waits longer. The controller would also search the ways of each unheard node ten times a second, which is the judge's fault again. |
| **Each keep-alive tells its sender's distance from a controller that answers, and a report goes to the nearest neighbour** | One byte, and no round trip. A report arrives once, so relays add at most what the agents' own heartbeats would have had. A prompt answer is the controller's request, and a late controller asks for nothing. |

Distances count up to 64 when no controller answers. That takes 0.64 s, in which a report may change neighbours a few times, and it reaches no controller.

Two first versions failed a test each:

- **A report was sent again only if the distance had grown.** Agents that are cut off together notice it one by one, so a report can go to one that still believes in its controller. Its holder then turned to an equally near neighbour, and kept the report.
  In 2 of 10 phases it came later than 200 ms. Now each change of neighbour that is not for the better sends it again.
- **Only a neighbour that is heard counted.** An agent that is cut off and deaf, but still sends, then told nobody. It was found after 268 ms, and a chain with a period of 500 ms missed its two seconds by 1 ms.
  Now a link that has been silent for less than 2 s counts as 32 steps.

**Cost.** One neighbour can now lose or withhold a report that a flood would have brought round it. Each heartbeat repeats the report.

## Heartbeats

- **A beat is only a time.** The connection is ordered, so an agent needs no acknowledgement to know what a controller has. News is always sent in full: a silence's date moves by microseconds with each correction of the clock, and a stale one could put a verdict off by a whole heartbeat.
- **A slot for each agent** is in `feed/intake`, a core that the simulation runs too. The slot keeps its place among the agent's other messages, since a subscription must not be read before the heartbeat that names its cluster.
- **The standing answer** travels in order with the feed's news. An answer tells a host that it has that news, and [the host pact](host-pact.md) rests on this.
  It runs out after 100 ms, which is when a controller doubts its own clock, and never outlasts a follower's 300 ms. It carries the slew meter, since 10% of 100 ms would move an agent's clock by 10 ms.
- **Between controllers** a bitmap was planned. But a lease runs from the agent's own stamp, so each item has its times, and a digest of the word. That is about 30 bytes. The first design sent a word whenever it had changed.
  Asking for it is simpler, survives a lost message or a restart, and is seldom needed, since news goes to all controllers anyway.

## The judge

A judge that remembers was planned, and is not built. The profile showed three plain wastes first: a node was queued once for each way to it, all its ways were read where the first living neighbour settles it, and each agent on a switch went through that switch's ways again.
The verdicts are the same as before. A judgement still visits every part, 20 times a second, on the thread that applies the log. It can no longer keep that thread from hearing, since one handler now brings all agents' slots.

## Noise

**Moves off degraded links have a budget:** 1,000 at once, and then 50 a second. Only a unit test shows it.

**Packets that are held up on all of a host's links now count as a stall of that host.** A tunnel or a hypervisor does that while the agent runs on, so the agent never said that it was behind.
It also got its late keep-alives in one burst, and the first of them made each link `degraded` until the last was read. Now a silence ends in `degraded` only if keep-alives stay late for half a tick.

Stopping a process does not show this, since the kernel stamps its keep-alives in time. Nor does switching an injected delay on and off, which reorders packets and so looks like loss.
It was measured in the simulation, with a patch that is not kept: three switches, nine chains, and about 90 hold-ups of 40 to 150 ms in 30 s. Four seeds:

| | Displacements | Times that a chain was on a degraded link | Revisions |
|---|---|---|---|
| Before | 174 to 239 | 69 to 100 | 497 to 912 |
| After | 15 to 18 | 0 | 43 to 63 |

A delay that lasts on all of a host's links still degrades them. Its chains really do miss their deadlines, and leaving that host helps them.

**The stalls script still fails, and no fix was found.** All its displacements come in the first 5 s, and none after every host has said that it is behind. A host's first stall of over 44 ms looks just like its death.
One false alarm on a switch already displaces more than the 5% that the script allows. Only a longer wait for quiet hosts would hide it, and that would slow each real repair.

## The simulation finds the loop

Its controllers took no time for bytes, so they could not be overloaded. Now a busy one does. `Overload.N2260*` has edge nodes with 16 cables that stall in turn, 15 ms for each kilobyte, and a pause of 3 s. Four seeds:

| | kB into the controllers in 12 s at rest | In the 12 s from the pause's end | Requests not decided in 0.5 s, of 20, from 2 s on |
|---|---|---|---|
| 0.6.0 | 266 to 284 | 1,351 to 1,554 | 5 to 8 |
| Now | 139 to 142 | 147 to 151 | 0 |

The new timing also showed an old fault, [N2265](bugs/n2265-late-switch-after-a-commit.md).

## What is left

- [The judge and the sockets](the-judge-rests.md), and [the first stalls](a-stall-warns-of-others.md), have entries of their own.
- `Heard` still shares its connection with proposals and pings, and grows with the number of agents.
- A change of the plant, a restart and the handshakes cost what they did. Nothing was run on separate machines.

## The rules in 0.7.0

Each agent sends a **heartbeat** to its controller ten times a second, and at once to all when it has news. Its **word** lists the agent's nodes, their programs,
and those of their links that are not well. That stands for a **lease** of 900 ms. A controller that is late must never get more to read for it, so:

| Where | What happens | In |
|---|---|---|
| The agent | A heartbeat that would repeat the last word on its connection is sent as a **beat**, which has only the time. | `agent/session.h` |
| A controller's `agents` threads | A heartbeat overwrites that agent's last. However long the controller is held up, it finds one from each. | `feed/intake.h` |
| | They answer at once, from a **standing answer** that the controller renews. That runs out after 100 ms, so a controller that is stuck still loses its agents. | `protocol/standing_answer.h` |
| Its `controller` thread | A beat that comes in time only sets its agent's time. A report that an agent repeats is proposed once. | `health/evidence.h`, `feed/feed.h` |
| Between controllers | Every 20 ms each tells the others whom it has heard, with a digest of each word. One that lacks a word asks for it. | `health/word_exchange.h` |
