# Every agent holds a lease on its devices

**The problem.** [The pact](host-pact.md) binds only hosts that know of each other, and an only host had no lease at all. Five bugs were the same bug: an agent served a PLC after another had taken its place.
They were a spare beside a host without its management cable ([N2300](bugs/n2300-spare-beside-an-unreachable-host.md)), a frozen host that woke ([N2301](bugs/n2301-woken-host-repeats-its-spare.md)), N2160, N1870 and N2052.
Each earlier fix had added one more message by which the former host might learn of its successor. Each left a case in which that message could not reach it, such as neighbours with new keys.

**The rule.** The former host need not learn anything. It holds a lease of 750 ms (`agent/device_lease.h`), and nobody takes its place until it has been unheard for 900 ms (`Feed::yields`).

- A controller's answer renews the lease.
- Without one, a host extends it while it exchanges keep-alives with any neighbour. So a loss of the controllers alone stops nothing.
- A lease that has run out is not extended. That one clause covers a stall, and a cable that comes back.
- The controllers count the neighbours' word as hearing the agent. So they refuse a spare for just as long as the first can extend its lease.

| Option | Verdict |
|---|---|
| Two rules: wait for a controller after a stall, and fall silent while nobody is heard | A host that returns by its cable would serve for 50 ms again, and a spare could begin between 300 and 900 ms of silence. One lease has neither gap. |
| Refuse a spare while the ledger calls the node `unreachable` | That verdict comes 0.9 s after the cable is pulled. A new node has it too, and one in a roll call. |
| A neighbour's keep-alive brings a host's lease back | A neighbour knows a node's agent by its key, but not a device's hosts. So it does only for an agent that hosts none. |
| An agent that hosts no devices must hear a neighbour too | A PLC with its own agent would no longer hear `lost` when it is cut off, which is when it needs that most. |
| Count only the neighbours that were alive at the last answer | A host whose only neighbour is off would go on without controllers, and could be served twice. We chose silence. |
| A spare always waits for 900 ms | A plain restart would take as long as a failure. One that has hung up is not waited for, and one whose socket the spare has got only for 300 ms. |

**What it replaces.** The carrier's own wait after a long stall, the answer that neighbours gave by themselves to a host that was shut out, and the pact with a neighbour that was not known as a host.
[The question about a device's hosts](asking-the-neighbours.md) stays, since a host that hears its neighbours keeps its lease through a restore.

**What it costs.** While no controller answers, a host stops if it stalls for 0.75 s, or loses its last neighbour, and it goes on only with a controller. On a line of two servers, the death of the other one is enough, also for a protected chain.
The carrier gets up to twenty more orders a second. A second agent is rejected after 500 ms in place of 300, since a busy neighbour may take 400 ms to miss a dead one.

**What is left.**

- A host that loses the controllers together with a neighbour, or that has none, sees just what it sees when the controllers are down. `DistantHost.N2052NorIfNoNeighbourOfItHearsOfTheRestore` is still expected to fail.
- By reading: after a restart of the controllers, neighbours that stand in line for a handshake for over 0.5 s can be too late to keep a spare out ([N2380](bugs/n2380-spare-at-a-restart.md)).
- By reading: a first agent that wakes in the very milliseconds in which its spare is registered can get one more lease.

**Results,** with real processes on a busy machine. The figures for 0.6.0 are those of the tester that found the bugs, which is a model.

| Scene | 0.6.0 | Now |
|---|---|---|
| A spare beside an unreachable host | 100 of 100 cycles doubled | None, and `status` names `second_agent` |
| A frozen host wakes | Repeats in 9 of 36 swaps | 0 of 100 |
| N2160, N1870 and N2052, with neighbours that restart | Doubled | None, in one run each |

**What I got wrong.** I guessed that controllers which restart hear the neighbours before any spare, since they need agents to learn the time. A tester showed otherwise within minutes ([N2380](bugs/n2380-spare-at-a-restart.md)).
I took the lease to be all that a spare needs. The simulation then showed the spare itself telling 1.1 s of old cycles as missed: it took its own start for the end of the process before it, though it had waited beside that one.
I had not expected the lease to mend anything else, but it also ends the repeats after a jump of the clock that no neighbour shows (N1903).

## The rules in 0.7.0

An agent sends nothing before its first table of grants, and with no controller it runs the table that it has. Meanwhile it asks its neighbours
what has become of each attached grant, and keeps to the instants of one on its path that knows a later ledger (`agent/hearsay.h`). After a stall of 750 ms or more
it serves again only when it has the current table, or has tried for 400 ms. While it takes in a large table, it stops after each millisecond to pass frames and keep-alives.

It serves its devices only under a **lease** of 750 ms (`agent/device_lease.h`). A controller's answer renews that. Without one the agent extends it at each tick, and a host of devices does so only while it hears a neighbour, if it has any.
Once the lease has run out, a host waits for a controller, and any other agent for a controller or a neighbour.

A grant that fails the agent's own check is left out, with a line in its log. Its probes stop there, so it never starts, and the rest of the table is served.

### Two agents for one node

The registered agent keeps its nodes for as long as a controller or a neighbour hears it (`health/last_heard.h`). Another one takes over when that has hung up on this controller and has not been heard since, or when nobody has heard it for 900 ms, by which time
[its lease](../docs/internals/agents.md#tables-and-keys) has run out. One that listens on the same address waits for 300 ms.
A controller that has started or stalled first gives the neighbours 500 ms to call. If the first goes on being heard for 500 ms instead, the other is rejected, and `status` names it for a minute.

An agent that comes back after another has counted its sinks' cycles has taken those for lost. So it is told to *start afresh*: it drops everything
but its settings, and calls again as a new process. So is an agent whose heartbeats name another cluster, and none of its words count until then.
