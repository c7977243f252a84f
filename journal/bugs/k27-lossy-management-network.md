# K27: lost packets on the management network delay repairs

It is narrowed, and stays open.

**Found by** the runs on [separate machines](../machine-faults.md), and [repeated in simulated time](../bursts-and-elections.md#k2-and-k27-in-simulated-time).

**Cause.** A repair takes about ten messages in a row. Linux sends a lost one again after 200 ms, and waits twice as long each further time.

**Fix.** Connections between controllers and to agents ask for 20 ms, and for no doubling. The first takes Linux 6.15.

**Measured** on three controllers and one agent in a network namespace, where nftables dropped a share of the packets of all their connections, in both directions. Each figure is the time from a node's failure until its chain ran elsewhere.
The options were set by a preloaded library, on a busy machine. The runs ended at 15 s.

| Lost | Runs | Before: median, worst, s | Now |
|---|---|---|---|
| 10% | 12 | 0.23, 0.70 | 0.06, 0.09 |
| 20% | 22 | 1.1, 4.9 | 0.22, 0.77 |
| 30% | 12 | 12, over 15 | 3.0, 13 |

**What did not help.** No doubling alone, which is all that an older kernel gives, made no difference at 20%: the median of ten runs was 1.8 s.

**Tests.** `Connections.K27AskTheKernelToSendALostPacketAgainSoon` checks only that the options are set. `Management.ARepairTakesTwoSecondsThoughTheControllersLoseManyPackets` loses 30% with an older kernel's waits, and is still expected to fail.

**Cost.** A packet that is held up for over 20 ms longer than usual is sent twice. Release 0.5.0 may acknowledge that late.

**What is left.** Older kernels, and a loss of 30%. Some share of loss will pass the two seconds whatever is sent.
