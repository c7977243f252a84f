# When all controllers restart

## The problem

If servers failed while all controllers restarted, their chains were repaired after 5 s with 1,000 agents, and after 15 to 19 s with 15,000 ([K25](bugs/k25-verdicts-wait-for-the-roll-call.md)).
The aims are 2 s and 5 s. The guess was that TLS handshakes took that time.

A profile of the hosted campus, with 11,200 chains and 992 light agents, said otherwise. Core-seconds in one controller until its first decision, on a busy machine:

| Work | Before | With a snapshot after the load |
|---|---|---|
| `controller`: the snapshot, the log and the ways in use | 2.0 | 1.2 |
| `decider` | 1.5 | 1.1 |
| Six planners | 8.5 | 4.3 |
| Handshakes | 2.3 | 1.9 |
| First decision, s of wall time | 6.3 | 3.5 |

So eight threads each booked the whole ledger, one grant at a time, and half of that went into moving the ports' levels after each grant.

## What changed

- **The probes are stored** ([plant edits](plant-edits.md)). Choosing them took about a second.
- **A snapshot follows a flood.** One was taken only after 48 MiB of log, and a whole load has 16. Now 1 MiB is enough once a second brings less than a 32nd of what has gathered.
  Even traffic thus takes one every 32 s at most. The campus's has 10 MB, and takes 0.1 to 0.2 s on its own thread.
- **Loading moves each level once** (`ledger/grants/book_chains.h`).
- **Proposals and pings have their connection to themselves.** Who was heard, the sinks' counts and a plant's edit go over another, and are read on the thread `gossip`. No gain was measured for this by itself.

## Handshakes

Resuming sessions was measured before it was built, and then was not built. Milliseconds of processor time for 200 handshakes each, in memory, with the cluster's certificates and OpenSSL 3.0:

| | Controller | Agent |
|---|---|---|
| Whole, as today | 2.23 | 2.30 |
| Whole, and a ticket is issued | 2.63 | 2.48 |
| Resumed from a ticket | 1.95 | 1.78 |

A resumed session still exchanges keys, and reads the agent's certificate out of its ticket. It would save 13%, at the price of a ticket key that outlives the process, and of a second path on which to check expiry.
This host's OpenSSL settings put P-384 first, whose exchange takes 0.65 ms for each of two steps, against 0.03 for X25519. [Those settings are their owner's](many-agents.md#handshakes), and leaving out the exchange would give up forward secrecy.

## Measured

`bench/scale/agents.py` with the step `restart`, on an idle machine: three controllers with TLS and 7 cores each, and light agents on 11. Seconds from the kill. Semicolons separate runs.

| | First decision | Every agent has a connection | Displaced | The last runs again |
|---|---|---|---|---|
| The passive campus, 15,000 chains, 1,000 agents: before | 3.97 | 1.04 | 4.96 | 5.09 |
| Now | 1.30; 1.25; 1.31 | 1.32; 0.87; 1.12 | 2.28; 1.96; 2.23 | 2.40; 2.07; 2.38 |
| The site, 75,000 chains, 15,000 agents: now, one run | 1.38 | 15.9 | 13.3 | 15.5 |

**Both aims are missed.** The campus has no hosted devices here, since light agents have no programs and start no hosted repair. In its third run, some chain was revoked; why is not traced.
On the site, the start of all agents together took 36 and 45 s until each had its table, against 14 to 18 s in release 0.6.0. A second run of its restart did not end in the time that it was given.

## No lease for a server that all its witnesses miss

A dead server was given up 0.9 s after the last agent had come back, since it might be standing in line. With cables that costs nothing, since their verdicts move the chains. A way has no verdict while only one end speaks.
So now the word of all its witnesses counts for the node. If its dead neighbours cannot speak, that holds from the end of the roll call, 0.3 s after the last answer.

| The passive campus as above, five servers, in turn | Displaced, s | The last runs again, s |
|---|---|---|
| Before | 2.15; 2.05; 1.94 | 2.27; 2.18; 2.01 |
| Now | 1.07; 1.04; 1.22 | 1.21; 1.32; 1.43 |

None was revoked. What is left is the loading of the ledger.

## 15,000 agents again

With [postcards](beats-by-postcard.md), on an idle machine. Seconds until the last.

| Cores of each controller; of all agents | They start together: tables | Restart as 40 servers fail: a connection; the chains run | Dials of the start, for 45,000 connections |
|---|---|---|---|
| 7; 11 | 13.4; 14.3 | 16.9; 17.0, and 20.6; 21.1 while the host withheld time | 189,000; 143,000 |
| 5; 17 | 9.3 | 11.3; 12.2 | 91,000 |

**It is quicker with fewer cores for the controllers,** so the benchmark's own agents are its limit. They shake hands 45,000 times, and each dial that runs out of time costs them another key.

**N2594 is a storm of dials.** In three more starts each, in turn, on 7 and 11 cores:

| | All have tables, s | Dials, in thousands |
|---|---|---|
| Before postcards | **Not within 35**; 14.8; 16.5 | 2,100; 340; 667 |
| With them | 19.6; 15.5; 12.9 | 598; 152; 123 |

So the storm is smaller, and none of six starts has failed, but it is not gone. It was [traced later](bugs/n2594-a-storm-of-dials.md). An agent without a controller never backs off, and three limits could feed that:
the listener's backlog with 1 s to connect, the 5,000 newcomers that may have yet to greet, and the machine's 20,000 open files. With 3,932 agents and one core for each controller there was no storm.

## A seventh of the site

With 15,000 agents on one machine, a restart still takes 15 s, and 31,000 to 41,000 dials run out in the line of the *benchmark's* threads. So we gave the agents more cores for each, at a seventh of the size: 2,152 light agents on five cores, 12,300 chains, and one core for each controller, on a busy machine.
Six servers failed as all controllers restarted. The last chain ran again after 5.1; 5.2; 5.0 s. That suggests about 5 s for the whole site with seven cores for each controller, and does not show it.
A controller's handshakes took 2.6 ms each, so a third of the agents need 1.9 s. The rest of the time is not traced.

## What stands in the way

- **A handshake costs a controller 4.0 to 4.5 ms** in these runs, against 2.2 in memory. So 15,000 first ones need 3.1 s of 21 cores, which also load the ledger. Agents on their own machines might just meet the 5 s, but no run shows it.
- **The decider and the planners begin to load only when the controller has.** They could all start from the decoded tables at once.
- **A room that is lost during a restart** had 0 to 11 chains revoked in five runs on few or busy cores, and none in one run without a restart (N2461). Some found no room, and for others it opened after their time was up. Two thirds of the handshakes run beside that repair.
