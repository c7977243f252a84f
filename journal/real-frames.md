# Real frames in slots

[one-forwarder](one-forwarder.md) supersedes the separate forwarder, and [real-hosts](real-hosts.md) what this says of headers and packets.

## The problem

Simulated frames carry a virtual time and move at 10 ms ticks, so a slow host makes none of them late. A real frame is late when the
host is. It needs timers, a thread that the control side cannot hold up, and a sink that is told something in every period. Up to
1,000 agents share a machine, and most of them will never see an attached chain.

## The shape

| Choice | Why, and what else was weighed |
|---|---|
| A second core, `Carrier`, with its own `Fabric` and `Flows`, fed by orders | Sharing the tables would need a lock on every frame. The rules of a budget (`dataplane/budget.h`) and the reserve's arbiter are the same code for both. |
| Counting stays on the control thread | The carrier only sends up outcomes. Duties, steps of the clock and taking counts back then exist once. |
| The thread starts at the first connection or attached grant | Until then an agent has one more socket, and no more threads. In a cluster of 66 agents, the 22 without attached chains had one thread each. |
| The carrier only ever tries the mailbox's lock | It runs at a real-time priority, and the holder does not. |
| A port of its own, named in the agent's contact | I first meant to share the control port with `SO_REUSEPORT` and a steering program. That ties the two formats together, and there is a race between binding and steering. |
| A message leaves at the start of its slots | The model has it arrive at their end. Sending then would put the real bytes into the next owner's slots. Short messages get their own length as free allowance. |
| A late timer still sends, until the next hop's last chance | A bare real-time thread here woke over 250 µs late in 0.6 to 1% of cases, and a slot is 125 µs. Refusing to send outside the slot would lose that share at each of seven hops. The lateness is measured at the next hop, so it ends up in the link's profile. |
| `running` needs a result | The probe's answer has one more bit. The source starts at the first answer, and reports at the first that says that results flow. The ledger needed no change. |

## When a message has arrived

At first it was the moment at which the thread read it. A host that slept through the wait for a slot then dropped a message that had
come in time, though the same sleep a moment later would only have made the timer late. Now it is the kernel's stamp.

40 chains of 60 kB at 100 Hz with 2.5 ms allowed on each hop, 120,000 periods a run, on a machine whose 32 cores were 83 to 99% busy
with other work:

| Arrival is | Missed, first pair (side by side) | Second pair (the load differed) |
|---|---|---|
| When it is read | 0.27% | 0.48% |
| The kernel's stamp | 0.12% | 0.09% |

A bare thread at the same priority was over 2.5 ms late in 0.01 to 0.05% of its wake-ups, and an instance needs about seven timers.
So what is left is the machine's. Waking is also two fifths of the thread's processor time, and ciphers a tenth.

## Bytes

A parcel is up to 41 frames, sealed once and then cut into datagrams, as IPsec does with fragments. `openssl speed -aead` gives
1.9 GB/s for 1,420 bytes and 7.2 GB/s for 60,000, so sealing each datagram would cost 62 µs for both ends of a 60 kB message, against 17.
The price is that a forged datagram can spoil a parcel whose number it knows. Whoever can read that number can usually drop the packet too.

`payload_bench`, in Gbit/s for each core with both ends counted, at 60 kB:

| | |
|---|---|
| Bare `sendmmsg` and `recvmmsg` | 2.3 to 2.7 |
| Bare, with GSO and GRO | 50 to 63 |
| Agents, first version | 5.1 |
| With `memcpy` for a `std::ranges::copy` of bytes, which GCC 12 had left as a loop | 8.4 |
| With OCB for GCM (`pair-keys.md`) | 14 to 16 |

So agents are six times as fast as batched UDP, and nearly four times slower than loopback with offloads. That case never makes a packet,
and is two copies in 8 µs. The cipher alone takes 14 µs, so no work on the rest gets within a factor of two.

With loopback's MTU at 1,500 and `gso_max_segs 1`, 4 MB messages passed as single packets, and the kernel counted no fragment.
On links declared as 10 Gbit/s that test took 50 s, not 10, and at 1 Gbit/s it missed 1 of 86. One core makes packets at about 2.5 Gbit/s.

Grants of one chain may share slots, and the proof lets the instance pass once. So the second copy sends only the name of the first.

## The sink's order

Results are ordered by cycle, not by release, since a move may change the phase. The source is called once for each cycle, and the
frame keeps the name under which it was taken.

- **Wrong at first:** bad news was final if the chain had one grant. After a drain, the old grant's last frame could report `no_grant`
  when only the new one was left, and the sink lost a result that was on its way. A test over pairs of phases found it.
- **Wrong at first:** a missing result was told at its deadline. With a deadline of 30 periods, one lost frame held all later results
  for 1.2 s, which is just what a PLC cannot bear. Now it is told half a period after the last arrival that the grants and the last link's
  profile allow. A result that comes later counts as a miss, so the counts say what the sink saw.
- Handing every result over at its deadline would give a perfect beat, but each would then be late by a timer's lateness.

## Fallbacks

A simulated switch is made after the event: the notice carries the time at which it would have come. A real one cannot be. An agent
with a protected, attached grant therefore looks at a link when its keep-alive is overdue, sends notices at once, and wakes for each
datagram. A defect is taken to last two ticks beyond its latest notice, or each frame would learn of its need after its turn.

Stopping the edge node's agent eight times for each row, at 100 Hz:

| Protection and deadline | Cycles lost | `gap_us` allows |
|---|---|---|
| `edge`, 20 ms | 1 to 4 | 5 |
| `full`, 40 ms | 0 to 3 | 2 to 4, and none was exceeded |
| `edge`, 100 ms | 0, and once 1 | 0 |

That one was `late`, as 6 others of the run's 2,252 periods were outside any stop. `gap_us` allows a tick for each agent before the failed
part, which real frames do not need, so it is loose for them.

## Not done

- Real and simulated fallbacks do not arbitrate with each other, and real ones do not see simulated grants' slots. It takes two failures
  at once to matter, and a simulated frame occupies no wire.
- The packets' own headers are not booked. That would change the bytes of a message in the planner, the proof and the simulator.
- No missing packet is sent again, since no slot is booked for it.
- Whoever can reach the payload port can keep the real-time thread busy with rubbish.

## Loss that keep-alives call bearable

The outside check put 1% of real loss on a link. It stayed healthy, since the limit of 2% counts on the repeats that only simulated frames get,
while attached chains of 20 kB lost 5 to 18% of their results. Sending again would need slots that the proof does not have, and keep-alives
come too seldom to show the 0.002% that a frame of 40 packets can bear. So parcels are numbered on each link, and four gaps beyond one in 10,000
make the link degraded. The evidence stops when its attached chains have left, so after 5 s it takes grants again, and its next gap
degrades it at once.

Delay had the same hole: 28 ms on a link whose profile allowed 25 was far below the 83 ms that simulated frames bear, and attached chains lost
every result on it. Late frames alone cannot be the evidence, since a busy host makes them late on every link, and degrading all of those
would help nobody. A late frame counts as an error of its link only if the last keep-alive was slow too.

## Ten minutes, twice, and never on a quiet host

Both long runs of `bench/real_programs/run.py` were on 32-core machines that ran nothing else, and both were robbed by their host. In the
first, the processors waited 2,180 s in all, and the chains of the search for the least deadline were 50 to 75% on time. In the second, 3.7% was stolen
(7% while the profiles were measured), the profiles proved 32 ms, and the 40 chains were 95.4% on time. The short case beside a neighbour
suggests that stolen time is the cause: it was 87.7% on time with 3.05% stolen, and 99.96% with 0.28%. That is two points and no proof. Runs of
30 to 40 s on a busy machine with under 0.5% stolen had 99.95 to 99.98% in all, and 99.83 to 99.88% for the worst chain. The steelworks'
524 agents keep 45% of the cores busy and wake them all the time, which may be what makes a host take them away.

## Ten minutes on a quiet host

`bench/real_programs/run.py --parts chains --seconds 600` ran once at 606549f, on a 32-core AMD EPYC of which 0.27% was stolen. The 40 chains had 99.950% of their results within
20 ms, and the worst 99.923%. 1,082 were late and 111 overran. None was corrupt, doubled or out of order. Latency was 13.8 ms at p50 and 14.5 ms at p99.9.

## The rules in 0.7.0

### Slots and words

The carrier's thread starts with the agent's first [attached program](../docs/programs.md) or chain. It sends each message by the start of
its slots, and calls each stage by the start of its own. A message that is late for one chance takes the next, or goes on in free room, or is dropped
and counted. A missing packet is not sent again. A new grant that may release is reported once each sink has had one word over it in time.
That word may be a result, a skip or a program's failure. Programs are judged by [the checklist](../docs/internals/life-cycle.md#checklists).

### Parcels

A message crosses a link in sealed **parcels**, which the kernel cuts into packets where it can. What finds the send buffer full waits in the
agent, up to 4 MiB for each neighbour. Parcels are numbered, in one series for each class, so the receiver sees a loss. The sender also says beside its keep-alives that
it has sent some, so the receiver sees when none comes at all. It then asks for test parcels, of one packet each, rather than wait for a slow chain's next frame.

The packets' headers are booked, at 154 bytes for each 1,346 of a message. Under an MTU below 1,500 the packets
are fragmented, which takes about 4% more than is booked. A link that loses more than one frame in 10,000
becomes `degraded` after four losses, and its chains leave it. So does one that passes no frame for 0.8 s, as behind a firewall,
and one on which frames and keep-alives keep taking longer than its profile allows, and over 4 ms. Over 1 ms is enough if every keep-alive has taken that long for 0.25 to 0.5 s, and a frame misses its slots. Any less is enough if five frames miss mostly for that.

**Floods.** Each datagram begins with four bytes that name its sender and receiver, and that others can learn only by reading their link. After 200 forgeries
in a second the kernel sorts by those bytes (`agent_host/flood_guard.h`). Unknown ones, and those that are being forged, go to a second socket, which gets
at most half of the thread's time. Keep-alives are guarded in the same way.
