# Why paced frames were late

**The problem.** Chains across ordinary switches were admitted and then late: up to 43% of the frames of 50 slow streams, one in a hundred beside a flood on the bridges, and nearly all of the pilot's at its full size.
We took those for one bug, and suspected the cost of each packet. They had three causes, and that was none of them. All runs here are on four cores of a virtual machine whose other 28 were compiling.

## 1. A sleeping core wakes late

The pacer wakes twice in each window of 250 µs, and loses whatever it is later than 125. It may not catch up, so the losses of some 700 wake-ups in one message add up. A real-time thread that does nothing but wake shows that by itself:

| The thread | Late at p50, p99, p99.9 | Lost in 100 ms, at p50 and p90 |
|---|---|---|
| Sleeps for 125 µs | 37, 315, 1,527 µs | 3,805 and 8,725 µs |
| Sleeps for 500 µs, with a window of 1,000 | 48, 851, 2,600 µs | 465 and 4,279 µs |
| Never sleeps | 0, 40, 110 µs | 0 and 58 µs |

A virtual core that halts goes back to the hypervisor, and waits for its turn there. Priority inside the machine cannot help. With the old program, an idle-priority loop on each core took 50 streams from 1,723 of 3,034 frames on time to all 3,018.

| Option | Why, or why not |
|---|---|
| Book a rate with headroom | It takes that room on every link, for what only some hosts lose. The losses also have a long tail. |
| A longer default window | Each burst grows with it, and small switches already limit what a plant holds. |
| Send what is overdue as ordinary traffic | It helps only while there is no flood, and a late sender would burst after all. |
| The kernel paces, with `fq` or `etf` | This kernel has neither, and their timers would fire on the same sleeping core. |
| Hold `/dev/cpu_dma_latency` | It needs root, and keeps every core of the machine awake. Not tried. |
| The carrier spins | At real-time priority it starves all else on its core, and `up` has more agents than a laptop has cores. |
| **A second thread spins on the carrier's core, at the idle priority** | It takes only time that nobody wants, and only while a message is being paced. |

**The first version made things worse:** 4 streams of 1 Gbit/s had 12 and 16% late, against 4 and 0% without it. The idle priority counts only within a scheduling group, and Linux gives each session and each service one.
So the spinner took half of the core from the users' programs. A job of 2 ms in another session took about 0.9 ms longer at the median. With `sched_yield` in the loop, it takes no longer than with no spinner.

In six pairs of runs of 4 s, the two sending carriers together lost 2 to 187 ms to late wake-ups without the spinner, with a median of 63. With it they lost 1 to 26, with a median of 3.

The receiver then needed the same. With only the senders awake, four runs of 4 streams of 1 Gbit/s had 4, 19, 23 and 21 late frames of 320. With the receiver awake too they had 0, 0, 12 and 0.
We think that the sender paid for waking the receiver's core, which is peculiar to one machine, but a receiver that wakes late makes a frame late anywhere.

What is left is time that the hypervisor takes from a running core, and the page faults of a chain's first frames. That is what `stall` declares.

**What it costs.** A core that paces shows as busy, and draws power. On a core that other work fills, the spinner can delay the end of a killed agent by up to a second, since it must run once more to exit.

## 2. The bed did the switches' work on the senders' cores

Beside the flood, carriers had rounds of 1 to 5 ms with no page fault and no switch of context. The profile showed bridges and queues: Linux forwards a packet within its sender's call, and then goes on with whatever waits in those ports, which was the flood.
The benchmark now steers all of the switches' work to one core of their own. That alone took it from 98.43% on time to 99.98%, in runs of 30 s. Turning off the bridges' calls to iptables had changed nothing.

**That was one lucky run.** Later ones here had 99.7, 99.4 and, beside a profiler, 74%. On a second virtual machine, idle but short of its own host's time, three runs had 67, 88 and 70%, and dropped 930, 110 and 29 reserved packets.
The 5 MB picture had 132, 133 and 145 of 150 there, with 610, 440 and 32 packets dropped. One of its failure scenes cost other chains 15 cycles, and one here cost them 6. We found two more faults of the bed:

- **The switches' one core was full.** It spent 95% of its time in soft interrupts, a quarter of it apparently setting the shapers' timers, one for each packet. Packets wait for that core in one line, with no priority.
  Links now have 100 Mbit/s instead of 250, which takes 50 to 62% of a core, and a larger machine gives each switch its own.
- **A switch whose core stalls sends what has piled up at once,** which overflows the next queue. No rule of ours can prevent that. The picture's ports now have 512 kB instead of 128, which bears 4 ms of it.
  All of the bed's cores are kept awake, and a probe on each records stalls, so that periods with and without them are counted apart.

So the benchmark became lighter, and [its figures](../docs/figures.md#real-frames-on-linux-bridges) are for that. In one long run we traced both late pictures, of 700. Each lay in stalls that passed what the plant declares.
The second machine's cores had waited 3 to 42 s for their host in each 100 s. We did not measure how much of its loss each cause made.

## 3. The pilot's own source wanted its packets in order

Bridges that run on several cores reorder packets. The example's source then waited 100 ms for one that had come already, and lost the next frames too. It now puts each packet in its place, as a real camera's library does.
Keeping the cores awake had made no difference here: 16 of 49 frames were on time during the file copy, and then 15 of 51. Over half of the pictures came out of order.
With the mend, 207 of 218 were on time, and with the switches' own core too, all 209.

## The roofline of a paced sender

One thread does all of it. These costs come from the share of a core that the server's carrier took under `bench/paced_streams.py`, which on loopback includes the kernel's delivery.

| Work | From | Cost |
|---|---|---|
| Waking 8,000 times a second | The empty thread above | 23% of a core, mostly the virtual machine's timer |
| A byte, in or out | 2 streams of 500 Mbit/s against 4 of 1,000 | about 0.27 ns |
| A parcel that shares its write | 2 streams of 500 against 10 of 100 | about 0.9 µs |
| A packet with a write of its own | [Earlier measurements](real-frames.md#bytes) | about 4.8 µs |

Waking and handing on make a floor of about 40% for any paced load. Bytes alone would fill the rest at some 17 Gbit/s, in and out together, and single packets that share their writes at 8.
We measured less than that: a round that takes over half a window loses time, so frames are late well before the thread is full.

| Streams in and out, and Mbit/s of each | Counts as | The carrier's share of a core | On time |
|---|---|---|---|
| 24 of 20 | The default `carry_mbps` | 50 to 53% | All 3,648, in three runs |
| 2 of 430 | The same, nearly | 44 to 49% | All 304 |
| 1 of 950 | The same | 43 to 47% | 151 of 152 |
| 4 of 1,000 | Four times as much | 59 to 77% | 3,202 of 3,218, in ten runs |
| 100 of 20 | Four times as much | 89% | 90%, in one run |
| 8 of 1,000 | Eight times as much | | The chains did not start |

With 4 streams of 1,000, the first one to five frames of each chain were late too, and are not counted above. They pay for the pages of their memory. At the default limit that was seen in one run of nine.
**So one agent paces about 8 Gbit/s here, and not the 25 of the target.** That would take several threads, or a card that paces.

## What admission books

A paced message counted as its mean. So 5 MB in each 100 ms were 400 Mbit/s, even where the deadline asked for 8,000. And the default of 2,500 is what a *whole* core sends as single packets, which is how slow streams leave.

| A paced message counts | Fault |
|---|---|
| At its rate, like a port | A message of two packets with a tight deadline has a high rate, and would cost 230 Mbit/s. Ten control loops would fill a server. |
| Slot by slot | It is exact, but needs a timetable for each agent, and a stalled sender leaves its slots anyway. |
| **With its work spread over its run** | If those sums fit, a thread that is half busy at `carry_mbps` does all of them in half of their runs. Messages that are due together can still use up to half of each other's `stall`. |

Each parcel adds 2,048 bytes, so that single packets too keep the thread half busy at the limit. At the default a server now takes about 24 streams of 20 Mbit/s in and sends them on, where it took 55.

A segment's run is known only after its route. So the route search starts with the means, and after a grant has overloaded an agent, it expects that grant's loads. Otherwise it would try one nearly full server after another, and give up.
