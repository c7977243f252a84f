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

## What is open

CAMPAIGN

Not tried: an attached device whose program runs on only one of its hosts, jumbo simulated frames, and `bench` or `replay --storm` on such a plant.
