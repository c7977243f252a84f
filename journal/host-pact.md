# The hosts' pact

**The problem.** [Stints](stints.md) give each instance to one host, but only a host that hears the controllers keeps to them. A pulled management cable, a revoked certificate and a restore each made two hosts serve one device.
The promise is now that a host which cannot be sure falls silent, and that a loss of the controllers alone stops no chain.

| Option | Verdict |
|---|---|
| A lease from the controllers | Every chain with a spare host would stop with them. |
| The new host tells the old one, and trusts the cabling: if both reach the device, they reach each other | Not so for a host that only sends, that lacks its peer's new key, or that is shut out. |
| A majority of agents as witnesses | A repair is promised even if only the new host and the controllers are left, so no third agent's word can make the old one sure. |
| Never take a device from an `unreachable` host | It would mend one trigger. With the pact that handover is safe, and the find's PLC heard of 80 frames in 8 s, so the planner is unchanged. |
| **A lease from either a controller or every other host, and a successor that waits for an answer or for both leases** | Chosen (`carrier/host_pact.h`). |

The pact lives in the carrier, which alone knows the last instance that it has served. Lists of stints are ordered by the ledger's time, not its revision, so hosts on both sides of a restore still agree.
The words bypass the simulated links, as they also take the management network. So `replay`'s cut of a link does not cut them, and a dead or deaf process does.

## What it costs

- A repair from a dead host serves the device about 0.7 s after the failure, where it took about 0.2 s. A camera then needs up to three periods more, so by arithmetic the two seconds hold only up to a period of about 0.4 s, and 0.6 s for a PLC. That widens N1480.
- The frames of that wait are told to nobody, since the old host may have told of them.
- A host that loses both the controllers and another host falls silent, also for a protected chain. One case is a pulled management cable and then a restart of the spare, whose new key the host cannot learn.
  The ledger still says `running` then, and `status` shows `host_may_be_silent`.
- Each pair of hosts sends 20 small datagrams a second each way, on each route. They take the keep-alives' class, and are not booked.

## What it rests on

- No controller that offers service lags by more than 300 ms.
- The carrier does not stall between its look at the clock and its write to the program, and the program does not stall before it acts.
- Each host hears of a further one. The plant is refused otherwise, and [a neighbour's answer](asking-the-neighbours.md) closes most of the gaps in that.
- A host may miss both a handover and its cancel, while the other hears only the first and is then cut off from both. They can then overlap until that one's lease ends. The ledger would have to keep cancelled stints to end this.

## How it was checked

`HostPact/EveryCut.*` runs two real pacts through 38,880 scenes: six kinds of cut on each of four channels, a lagging controller, a repair that is awaited, a handover that is taken back, a restart and slow words, for a camera and for a PLC.
Without the pact the same model serves cycles twice.

The simulation no longer excuses two hosts for any reason. It now excuses missing cycles in two cases (`tests/simulation/host_waits.h`): after a handover that involves a broken host, and while a host says that it is silent and has lost both.
Its seeds showed two mistakes. A chain said `running` while its new host still held the results back, and [the wait began only with the repair](bugs/n1760-late-repair-waits-twice.md).

## The rules in 0.7.0

A hosted device's source, sink, orders and counts live in the agent of the host that the grant names (`model/hosted.h`). A real chain's grants through another host
are held until the ledger names the instant at which the old ones end, unless they are a repair (`ledger/grants/host_handover.h`).
Whatever grants there are, the chain's **stints** give each instance to one host at each such end (`ledger/grants/stints.h`). They follow the best grant, but never change for an instant less than 0.1 s ahead.
The carrier serves only the instances of its own stints, and begins when the host before it has finished (`ends/stints.h`). The duty passes at the same instant.
A host may miss that news, so the hosts keep a **pact** (`ends/host_pact.h`). Each sends the others a word every 50 ms, with the stints that they have yet to echo and its own last instance. The list of the later ledger holds.

1. A host serves only while each other host has answered a word of the last 700 ms, or a controller a heartbeat of the last 350 ms. That becomes 900 ms when the two have been apart for 2.3 s.
2. A host that learns of another's loss serves none of those instances until that one has answered, or until the first rule has silenced it. A controller may lag by 300 ms, so it waits that much longer than a controller's answer holds.
3. While a displaced chain has no new grant, further answers of a controller do not count for its ends. So that wait runs from the first suspicion.

A host may not know of all others. So while it has no controller, it asks its neighbours every 50 ms whether it knows all hosts of its devices, and they ask their controllers (`agent/host_checks.h`).
It falls silent for a device that has a further one.
After a restore, an agent that has not been serving an end waits as it does for a host that gives no answer.

In a drain each frame takes one grant, so the devices follow the frames, whenever each agent hears of the instant. A camera's next host starts its held grant on the former host's word (`agent/handovers.h`).
If a source switches late, the sink's former host puts its handover off for the frames that still come to it, and both hosts count by the new instant.

A camera has its turn a cycle before the release. So its new host also leaves out each cycle whose turn the former one may have given, by the phase that the stint names.
A host that is about to give its last turns asks the next one to [wait for them](bugs/n2610-last-turn-after-a-short-stall.md), for up to 44 ms.
Each word to a sink has a **lease**, which ends when another agent may begin (`ends/sink_leases.h`). The SDK leaves out a word whose lease has ended. A sink whose SDK does not is refused on a device with several hosts.
