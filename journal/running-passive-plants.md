# Running plants of passive switches

## Choices

- A way has a 64-bit name on the wire and a local index in each agent. A 32-bit hash in place of a link's index could collide.
- The agent folds a segment into one hop, so the forwarder treats a way like a cable.
- Controllers push the addresses of the agents that a way leads to. A slice with all of them would grow with the plant.
- A change of host ends the duty and begins another. A handover for each sink would have needed a second kind of duty.
- Hosts [ping their devices](pinging-hosted-devices.md), and a real chain [changes a host at one instant](changing-hosts.md).

## What the simulation found

At first 9 of 40 mixes with `--passive` broke a rule. The causes, in the order in which they were found:

| What broke | Cause | Mend |
|---|---|---|
| Counts after a host's pause (N710) | The feed took an agent to count cycles only if a device lived in it. So a host was never told of the duties that had ended while it was away. | A host counts as such an agent. |
| Too few cycles, with no fault | The checker. A host that serves two sinks of one line in turn names the second row like a graph's. | It adds those rows up, as `/v1/delivery` does. |
| A first duty counted twice | A sink came back to its first host, and a table repeated the old duty while the new frames were arriving. | A duty that has been counted stays so. |
| Misses on a host that had no frames | The duty followed the best grant, though that was still loading and another ran. | It follows the best grant that runs. |
| An overbooked link (N713) | The checker, which summed paced hops as slots. Two grants that share a pacer have different runs, and count once. | `PortRules`, below. |
| An order that was never confirmed | A graph without one sink had no hops for a hosted camera that led only there, so the camera itself was asked. | Nobody is asked. |
| A repair every millisecond | Protection was restored from the chain's former grants, and neither that nor the ledger looked at the conditions of ways. | Both do. |
| More than 2 s after all agents had stood still | A silence was dated from the return of its agents. And a way got a verdict of its own while its far agent was only awaited. | The date goes back by 400 ms, as on a cable, and the way waits. |
| The same, with agents on all switches | A node that died before the standstill was awaited by the roll call for 900 ms after the others' return. | If the controller itself has not been away, the neighbours' final word ends that wait. |

My first guess for N710 was the sink's own counting. Most of its seeds were the feed's or the checker's.

## A check of the ports that is the simulation's own

`tests/simulation/port_rules.cpp` works out each port's rate, queue and memory at every revision that adds a grant, in floating point and with none of the ledger's sums.
It does not copy the ledger's two bounds. It steps through the times at which a pacer gets another frame, and takes the true worst backlog, which both bounds must cover.
So it went on holding when the ledger's bound was tightened. My first version had the even flow alone, and failed 114 of 200 seeds after that change.

The old check did not look at memory or queues at all. Two planted bugs show that the new one does: a switch with endless memory, and a queue that may be twice as long as its proofs allow.

## Narrower excuses

| Before | Now |
|---|---|
| Turns and results were judged for each host alone. | They are also judged across a device's hosts. What still passes is counted, as N890 and N891. |
| A dead hosted device or cable counted as a bad link. | It is held to the two seconds. |
| A fault of any possible host excused a chain. | Only the host that had the frame, the duty or a grant does. |
| A one-way fault was told only to the agents on one side. | Every agent is told its direction, so stretches feel it too. |

Two checks have allowances that are new. A wrong clock need not displace a chain that has no other clock on its path, since a hosted device keeps its host's time.
And a lossy link that only pings cross has 8 s to be noticed in place of 4, since there are a fifth as many pings as keep-alives.

## Smaller wrong answers

- `status` said "Agents 2 of 8 heard". The list of agents left out every device, also those with an agent of their own.
- Restoring a passive switch ended every agent's cut (N712), since any node's name did that.

## Why rings hold fewer when planned together

On passive `rings` of seed 301, `--together` holds 11% fewer chains than one by one. I guessed that a higher priority puts out chains that are not in its way. These counts speak against that:

| Order | Held | Priority 9 | 7 | 6 | 5 | 3 | 1 | With pictures over 500 kB |
|---|---|---|---|---|---|---|---|---|
| Offered | 1,364 | 160 | 159 | 351 | 140 | 260 | 294 | |
| One by one | 1,292 | 160 | 141 | 331 | 128 | 255 | 277 | 253 |
| One by one, by priority | 1,120 | 160 | 158 | 344 | 106 | 183 | 169 | 279 |
| Together | 1,152 | 160 | 158 | 345 | 110 | 207 | 172 | 278 |
| Together, as one priority | 1,303 | 160 | 136 | 313 | 140 | 260 | 294 | 233 |

The large pictures have priorities 6 and 7, and 31 more chains of those cost 171 of the lower ones. Together holds at least as many of each priority as an order by priority does, in which nobody is put out. Nothing was changed.

## What is open

These campaigns ran on fresh seeds from 120000001, on 3 and 5 controllers in turn. Each cell has the violations and the seeds.
The first column is before N1100 to N1108 were mended. The second had the first four or five of those fixes, and the last had all.

| Options | Before | Between | After |
|---|---|---|---|
| `--passive` | 7 of 500 | | 2 of 300 |
| `--passive --with attached` | | 5 of 300 | |
| `--passive --drills` | 1 of 400 | | |
| The same `--with attached`, and last also with `protection` | | 3 of 300 | 0 of 90 |
| `--passive --haste` | 3 of 500 | 1 of 400 | |
| `--passive --bad-links` | 1 of 100 | 0 of 400 | |
| `--passive --contests` | 8 of 100 | 0 of 400 | |
| `--passive --dark-zone` | 3 of 400 | | |
| `--passive --states --zones` | 1 of 100 | | |
| `--passive --states --with attached` | 5 of 300 | | |
| `--states --with attached` | 1 of 500 | | |
| `--zones --with protection` | 6 of 500 | | |
| `--dark-zone` | 1 of 500 | 0 of 400 | |
| **All** | **37 of 3,900** | **9 of 2,200** | **2 of 390** |

In the first two columns the checks excused a former host that was out of touch 5,787 times, a device on two hosts during an outage (N891) 885 times, and results out of order (N890) 7 times.
Of the excuses that are not about hosts, they used that for a source that could not confirm its order 5,003 times, and five others 157 times in all.

Three causes were the simulation's own:

- A fault of the cable between two agents lost all their datagrams, and so cut a way between them too.
- A contest cordoned the only host of a device, which was all eight of its violations.
- A busy agent could read 1,250 datagrams a second, and its ways brought it 1,260 in a healthy plant. The time for a datagram is now capped in such plants.

What is not mended:

- [N1110 and N1111](bugs/n1110-n1111-open-between-hosts.md), between a device's hosts. The two violations of the last column look like those.
- In seed 120000791 of `--passive --dark-zone`, a chain that had got fallbacks for its nodes alone never got those for its zones back.
- In seed 120000205 of `--states --with attached`, a turn was not told truly whether its state began anew. It seems to have been a late second copy of a frame, which got that frame's own state.
- Five of the six in `--zones` were overloads of busy agents or displacements beside them. Pulses have been slowed since, and the set was not run again.
- These were not traced: 120000334 of `--zones`, and the passive seeds 120000454, 120000456, 120000541, 120000587, 120000603, 120000648, 120000768 and 120002221.

Not tried: an attached device whose program runs on only one of its hosts, jumbo simulated frames, and `bench` or `replay --storm` on such a plant.

## The rules in 0.7.0

A way across [passive switches](../docs/switches.md) is one link to the agents at its ends. It comes with the grants that use it, or as a probe in
the table, and has keep-alives like a cable. An agent folds each segment of a grant into one hop (`agent/fold.h`). The sender of a silent
segment cannot tell which part of it has failed, so it starts all fallbacks that cover the segment.

A simulated fault of a passive switch or its link is told to every agent with `"if_crossed": true`, and acts on each way over that part.
