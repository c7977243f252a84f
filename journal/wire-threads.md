# Bytes leave the thread that decides

**The problem.** In release 0.6.0 one thread made every decision, and also opened and copied every byte. With `carry_mbps` lifted it was 80% busy at 12 Gbit/s of paced pictures, and shed chains at 25.
It also took the page faults of each new grant, and made a batch's copies between stages in one go ([N2280](bugs/n2280-copies-between-stages.md), [N2281](bugs/n2281-first-large-frame.md)).
A bare program on this machine takes in and decrypts a byte in 0.17 to 0.22 ns, which is about 40 Gbit/s on one core.

**The rule.** Decisions stay on one thread, since lanes, batches, the reserve and hosts' leases span chains. Other threads get only work that grows with a frame's size, and decide nothing.

All figures are from `bench/ingest/run.py --lift`, over loopback with an MTU of 1,500. It had eight cores of a virtual EPYC, three of them for the server, and checked every byte. None was corrupt.
**The machine was busy:** compilers ran on the same cores at the idle priority, and other tests at the ordinary one. Runs lasted 4 s after a warm-up of 3, unless stated. Semicolons separate runs, which alternated.

## What each change gains

| Build | 12 Gbit/s: misses in the warm-up | Cores | 25 Gbit/s: on time, % | Cores |
|---|---|---|---|---|
| 0.6.0 | 69; 84; 133 | 0.77–0.85 | 90.9; 87.9; 90.8 | 0.83–0.88 |
| Pages fetched early, and copies past the caches | 0; 0; 0 | 0.79–0.86 | 80.8; 87.8; 84.6 | 0.90–0.95 |
| Wire threads, with ordinary copies | | | 99.9; 93.8; 94.8 | 2.04–2.13 |
| **Wire threads** | 0; 0; 0 | 1.25–1.38 | **100; 100; 100** | 1.73–1.89 |

Pages alone did worse at 25. We infer that the page faults had made 0.6.0 shed sooner, so that it had settled by the end of the warm-up.
The sender now cuts a parcel straight into its write, which saves one of its two copies. That gained nothing that we could measure.

Hosted cameras send no packets, so their runs show the copiers and the pages. At 50 Gbit/s, 0.6.0 had 1.1; 99.0; 99.4% on time, and missed 997 to 3,537 frames in the warm-up. Now all were on time in three runs, on 0.94 to 1.33 cores.

| Runs of 60 s | With 15% of the time stolen by the hypervisor: on time, % | With under 0.5% | Cores then |
|---|---|---|---|
| 25 Gbit/s over loopback | 64.3 | 99.91 | 1.77 |
| The same over a bridge | 64.4 | 99.78 | 1.84 |
| 50 Gbit/s of hosted cameras | 99.25, with 2.6% stolen | 100 | 1.09 |

Of the 91 misses on the bridge, 81 were turns that the test's own cameras overran. One short run of 35 Gbit/s had 84% on time, with the senders' cores full. One of 100 from hosted cameras had 97.2%, on 2.7 cores.

## Receiving

| Question | Options | Choice |
|---|---|---|
| What a wire thread does | It could take in whole messages, with its own table. Then the checks of a parcel, the loss meter and the refusals would be on two threads. | It only puts the bytes in their place, and the carrier gets every head. That costs the carrier's thread about 0.2 of a core at 25 Gbit/s. |
| Who names the buffer | In a prototype the carrier did, after the first parcel. The parcels that came meanwhile were copied twice. | The wire thread takes it from the program's memory. The carrier adopts it, or copies from it if it already has another. |
| Which thread gets a neighbour | In turn, or by load. But all grants of a plant come at once, so the load is not known at a neighbour's first. Moving it later can part the packets of one parcel. | A socket for each neighbour, which any free thread serves. Nothing is assigned. |
| Keys | A copy of the opening key for each thread would let a repeated datagram be opened once by each. | One key and one window for each neighbour, under a lock. Only one thread seals, so nonces need nothing new. |
| Which neighbours | By their load, which would spare a small server 6% of a core. But a running stream would then be moved. | All that have a grant for frames of 128 KiB or more. That move happens once, while the neighbour sends only small frames. It loses a parcel only if its packets come on both sides of that instant. |
| Locks | A copier has the lowest real-time priority, so a program could hold it up while the carrier waits for its lock. | They inherit priorities. |

**Reading by the clock** saves wake-ups, which are most of what the threads cost. We built it and left it out, since each frame of those neighbours then waits for up to that long, and no plant's profile allows for that.

| A busy socket is read | Cores at 12 Gbit/s | At 25 |
|---|---|---|
| When a packet comes | 1.23; 1.30 | 1.84; 1.84 |
| Every 100 µs | 1.03; 1.08 | 1.52; 1.74 |
| Every 250 µs | 0.87; 0.94 | 1.51; 1.48 |

So a byte costs 0.55 to 0.6 ns, which is about three times the bare program's. In one profile the cipher had 26% of the wire threads' time, sleeping and waking 22%, the copy into the program's memory 16%, and the kernel's copy and the joining of packets 8% each.

On idle cores the wire threads are not kept awake, and we feared [late frames](paced-wake-ups.md). `bench/paced_streams.py` on four cores of its own did not show that. With four streams of 1 Gbit/s, 0.6.0 had 11; 8; 11 of 202 frames late, and now none was.
With 24 streams of 20 Mbit/s none was late in either. But one of the three new runs had 13 turns of the stage overrun, and the hypervisor took more time in each of them.

## The cipher and the copies

| Opening a parcel of 42 packets, in the cache | ns a byte |
|---|---|
| OpenSSL 3.0's OCB, in place | 0.117 |
| **Joining the packets first** | **0.134** |
| Straight from each packet, to spare that copy | 0.163–0.167 |
| libgcrypt's OCB, which uses VAES | 0.058 |

We had guessed that the join was waste. But a call of the cipher for each packet costs more than the copy. So a received byte is still copied twice: once in the cache, and once to its program.

We kept OpenSSL. libgcrypt would save about 0.18 of a core at 25 Gbit/s, with the same bytes on the wire. But it is under the LGPL, and our binary is linked statically.
intel-ipsec-mb's GCM saved a prototype 0.05 of a core at 12 Gbit/s. It is for x86 only and takes 12 MB, and elsewhere GCM would be half as fast as today. OpenSSL 4.0's own GCM takes 0.07 to 0.09 ns, so this is worth another look with a newer OpenSSL.

## Copies between stages

| Option | |
|---|---|
| Map one program's output into the next program | No copy, but the first could change a frame that the second is reading, and old programs map only two files. |
| Copy in pieces between the timers | No thread, but the one core still limits hosted cameras. |
| Copy when the frame takes its place in the budget | It would leave the stage's slots alone. But a frame that waits may only use the lower half of the memory, so a large batch needs a second way. |
| **Copy at the hand-over, on other threads, and hold the turns back** | Memory, blame and run times stay as they were. |

## Overload

A prototype with receive buffers of 32 MB delivered 4 to 44% where 0.6.0 delivered 85%, since the shedder waits for a loss. So each socket keeps its 4 MiB, and a frame that came in time but was read too late counts as a loss.
Lateness is kept for each socket, and counts as the work's only if its thread has not paused since that socket's last parcel.

| Load, for 8 s | 0.6.0: on time, % | Now |
|---|---|---|
| 32 Gbit/s on two cores | 0; 79.2; 86.6 | 88.5; 89.3; 92.8 |
| 30 on two cores, with two priorities: all | 63.9; 75.3; 74.1 | 60.6; 66.0; 83.4 |
| The higher priority alone | 93.3; 88.9; 87.2 | 97.3; 96.1; 98.4 |
| 14 on one core, with two priorities: the higher | 95.4; 100; 65.7 | 99.6; 100; 99.9 |
| 25 on one core, for 5 s: the higher | 63.6; 94.1; 71.2 | 92.4; 66.9; 0.5 |

The runs near 0 led to [N2285](bugs/n2285-overload-never-shed.md), which is mended since. After that, three runs of 25 Gbit/s on three cores had 100; 100; 98.5% on time. On one core an overload could also [end the node](bugs/n2284-overload-looked-like-a-death.md).
Overload still costs the higher priority some frames: it takes three losses to begin, and each trial of a shed chain costs more.

## What stands in the way

- **The default `carry_mbps` is still 2,500,** so none of this admits a chain more by itself. It cannot rise while the ledger does not know an agent's cores, and while one figure limits bytes and frames alike.
  Each agent should time itself at its start, and send three limits with its registration: frames and bytes sent for the carrier's thread, bytes received for the wire threads, and bytes copied for the copiers.
  The planners, the audit and `verify` then need those beside the plant, and a rule for an agent that comes back slower.
- **Small frames cost what they did:** 40 control loops of a hosted device take 0.6 of a core. At 80 the thread is full, and most frames are late, since nothing sheds a hosted chain. A quarter of that time goes into waking the programs, and no function of ours has over 3%. [Rings in shared memory](rings.md) followed, and gained less than we hoped.
- **Sending is still on the carrier's thread.** A `Send` is ready for another, but that needs its own key, its own series of numbers, and [cancels](carrier-parts.md).
- No real network card was used. With single packets over a bridge, one run of 12 Gbit/s had all frames on time, on 1.5 cores.

## The rules in 0.7.0

A neighbour that has a grant for large frames gets an **inlet**: a further socket on the agent's port, to which the kernel sorts its datagrams (`agent_host/inlets.h`). There are up to 32, and further neighbours share them.
Any free wire thread serves an inlet, one at a time. It puts each parcel's bytes in their place (`wire/gatherer.h`) and passes the head on, so the carrier checks and counts every parcel as if it had read it.
Only the carrier's thread seals, so no nonce can be used twice.

The control side sends the keep-alives, at an ordinary priority. A round that is 2 ms late gets priority 21, ahead of all frames. If a table leaves it no time for two ticks, it gets 18 for a while, and the carrier rests for it (`agent_host/loop_guard.h`).
