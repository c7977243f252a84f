# The judge follows what has changed

## The problem

A judgement visited every part, 20 times a second, on the thread that applies the log. Each beat was looked up session by session and node by node on that thread too.
With 3,932 agents at rest and one controller down it took 0.15 cores, and the threads that read the beats 1.3. The aims for 15,000 agents were 0.05 and 1.5 in all.

## The design

| Option | Why or why not |
|---|---|
| Counters of working and silent ways for each part, with a timer for each age | This was the plan. The rules are 1,200 lines with dozens of thresholds in time. Each would have been written twice, once as an update and once in the oracle. |
| Move all hearing to the judge's thread | The feed asks about rivals, doubts and absences in the middle of its own work, and would have had to wait or go by old answers. |
| Freeze the evidence like a ledger | Every chunk is written ten times a second, so all would be copied. |
| **The same rules on a small scope, in a copy that gets only changes** | Chosen. |

- **A steady agent is one time.** While it repeats its word, a beat sets one entry of a flat array. Anything unusual takes the old way, and marks its nodes as changed.
- **The scope** is the reports, the agents that are not steady, and the parts that are not healthy. Programs are reviewed on the nodes that have changed.
- **Rest.** No rule for a failure waits longer than the two seconds. So after 2.3 s without a change the judge looks only once a second, for the waits of 5 and 30 s.
- **The oracle** (`tests/health/oracle.h`) is the same rules on the whole plant, from evidence that reads each heartbeat in full. The rig of the passive tests holds every ruling against it, and requires it to find nothing while the judge rests.

| Cores, with 3,932 light agents and one controller down; one run each on a busy machine | The follower's `controller` | The leader's | The follower's `agents` |
|---|---|---|---|
| Before, with no chains | 0.15 | 0.11 | 1.32 |
| Now | 0.08 | 0.07 | 1.32 |
| Now, with 22,500 chains | 0.05 | 0.05 | 1.34 |

`judge` took at most 0.01. Beats are about 0.01 of `controller`. Most of the rest gathers the sinks' counts, and those rounds come more often when there are no chains.
15,000 agents were not run. With 7,860 agents and their controllers on eight cores everything starved, and a leader gave up its term as stuck. Which thread it waited for was not traced.

With three quarters of the agents of a plant with 3,000 chains cut off, the leader's `controller` thread takes 0.013 cores, as at rest. It took 0.039.

## What stands in the way

**The sockets.** A beat and its answer cost 33 µs on a busy virtual machine, where the aim allows 10. The profile is flat:

| Share | In |
|---|---|
| 32% | Sending the answer. On loopback that includes its arrival at the agent. |
| 17% | Waiting and waking |
| 5% | Receiving |
| 43% | TLS, the event loop and our own code, with no function above 2% |

So the kernel alone takes 19 µs, and no tuning of ours reaches the aim.

- **Letting beats gather for 1 ms** went from 1.32 to 1.26 cores. I had expected a third, but the time goes to each connection's cold memory, and not to the wake-ups. It also widens the bounds on an agent's clock. Not kept.
- **Answering every third beat** was not built. An agent would notice a dead controller 200 ms later, and the two seconds have 80 to spare. Relays rest on each answer too.
- **Sealed datagrams, read and sent by the hundred,** have no state for each connection in the kernel. They were [built later](beats-by-postcard.md).

**While it is awake,** the judge goes through all that is amiss, and not only the latest change: 8 ms a judgement with a dead room of 55 servers. One program that fails its frames makes it review all programs.

**The agents' own keep-alives** never reach a controller. Each link or way costs each end 100 datagrams a second, ten times the rate of its beats. That was not measured at full size.

## A room in one verdict

The servers of a room watch each other, and their last heartbeats vouched for each other until those were overdue. Now agents that a witness misses, and that have not spoken since, are no witnesses.
It is the largest such group for which nobody outside speaks. Without that condition, a room that had lost the controllers and all ways but one would have been suspect though it was reached.

| 55 of 482 servers of a hosted campus, light agents, two failures each | Suspect after | Verdicts |
|---|---|---|
| Before | 0.23 to 0.30 s | 2 each time |
| Now | 0.07 s | 1 |

One slow witness holds up the whole room, until 300 ms at the most. So does a member that has no witness outside.

## The next loop

Reading the retries showed one more case in which being slow brought more work: [N2441](bugs/n2441-repeated-reports.md). Handshakes, tables, event streams and healing were not tried under overload.
The old loop is a planted bug now: an agent that no controller answers sends all that it holds at each tick.

## The rules in 0.7.0

### The judge

One function, `judge_parts`, turns the latest heartbeats and the ledger's conditions into new conditions. It remembers nothing, so a new leader
comes to the same verdicts without waiting. It looks only at what is reported, overdue or not healthy.

The **judge** (`health/judge.h`) calls it on a thread of its own. Every controller tells its judge what has changed, and a beat that comes in time is no change.
The leader asks for verdicts at each piece of news, and every 50 ms until nothing has changed for 2.3 s. Then it asks once a second. Programs are reviewed only on the nodes that have changed, unless one fails its frames.

### Links and nodes

**A link** is what the worse of its two ends says. The age of a silence is the witness's own measurement. If neither end
is heard, the link stays as it is, but a silent one fails when either end does. An agent that has just started says nothing of a link until it has heard or missed the
other end. If it was missed and the other end is out of touch, that end cannot have its new key, so their link takes over the node's silence.

**A node** has no witness of its own, so it is judged by three rules:

1. It is no better than its best link.
2. It is *missed* if its heartbeats stopped just when all the neighbours that are heard lost it. It then shares its links'
   condition from their first report on, and so do the other nodes of its agent. A switch that has only lost its cables
   reports that itself, so it is not missed, and the chains between its own devices run on. Agents that have been missed by a witness for 58 ms
   and have not spoken since do not vouch for each other. So a room's servers are missed together, unless an agent outside speaks for one of them.
3. If it is not heard, it is no better than the best path to it from a node that is. So a whole region fails with the links
   at its border. If some path is still open, the node has only lost the controllers, and is `unreachable`.

**When most of the plant falls silent at once,** the third rule is not used. The controllers cannot tell a dead plant from
being cut off themselves, and revoking would stop a factory that works. Nodes at the border still fail by the second rule,
and the rest become `unheard`, as does one whose witnesses fall silent before its verdict is final. "Most" is more than half of the nodes that can have an agent of their own, and "at once" is within a lease. So
regions that die one after another fail one by one. The third rule still holds for a node on a passive switch across which two agents that are heard exchange keep-alives, or across which a host gets answers to its pings and no keep-alive at all. A healthy agent also counts as failed if it loses its controllers, and every link
that they have word of, within the same 0.3 s.
