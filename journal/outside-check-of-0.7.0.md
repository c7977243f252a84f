# The check of 0.7.0 from outside

An independent tester, which is a model and wrote none of the code, recorded what clients, sources and sinks sent and got back while parts failed under load.
It held each record against [the promises](../docs/promises.md). No decision was lost and no port overbooked. It found four faults of the product, and two of those served a PLC twice.

## What was run

| Commit | Has | Runs |
|---|---|---|
| e621a970 | The ports' levels, the small class, the lease on devices, `readmit` by default | Three records, two runs with full ports, three with failing hosts or controllers, two with states |
| affabb3c | Also the fix of N2380 | Two records, one run with full ports, two with failing hosts or controllers |
| 76822411 | Also frames that go early | Three short runs with failing hosts or controllers, which are in no count below |
| c03ead0f, and builds of changes that had not landed | Parts of that. One build had frames that go early, without the levels. | Three records and about ten other runs, which are in no count below |

Everything ran on loopback, on 8 cores of a machine whose load was 50 to 140 on 32. Cameras, models and PLCs had normal priority, and the longest stall in a record was 51 ms.

A **record** is 80 to 100 s on a ring of four switches, with 14 attached chains and 20 simulated ones. Its cameras and PLCs have one or two hosts, or an agent of their own.
All switches were passive in four records and half of them in the fifth, and four had the small class. Clients put, retire, time, cancel, drain and change the plant.
Controllers are killed, paused, cut off, or given old or empty disks. Agents are killed, paused or booted, and links, switches, zones and programs fail.
The load and its checker are those of the check of 0.6.0, with fresh seeds. They share no code with the product, and are not in this repository.

## Each promise

The five records had 4,256 changing requests, 17,963 reads, 26,627 revisions and 175 faults.

| Promise | Checked | Violations |
|---|---|---|
| 1. Admitted is saved | 2,672 admitted specs, 164 revocations | 0 |
| 2. No overbooking | 8,271 changes of the bookings; 608 ledgers by `verify` and `check_ledger.py` | 0 |
| 3. One order | 89,401 events, 13,794 reads | 0 |
| 4. In doubt, never grant | 5,169 grants; 160 requests without a quorum | 0 |
| 5. On time | 154,968 simulated and 61,505 real cycles on healthy paths | 0; 4 real ones missed in a stall of the host |
| 6. Two seconds | 365 chains on failed paths; the slowest repair took 1.46 s | 0 |
| 7. Protected | 36 covered faults, 1,746 statuses | 0 |
| 8. Every frame is accounted for | 128,620 turns and words, 77,720 frames, 5,854 states | No word was doubled. One cycle was left out (N2381), one turn was stale (N2383), and one frame got no word (not traced). |
| 9. No request stops the cluster | All requests; 58 with a token that was being revoked | 0 |
| 10. A change is kept whole or not made | 1,595 parts of committed and aborted changes | 0 |

The checker raised two more alarms, which were its own mistakes. One was a 409 `path_failed` after `wait=running`, and one a timed put that followed a retire.
A run with states also took the failures of a spec that was made to fail for misses.
In 3 of 56 windows with a restart of a sink's agent, cycles were in no count. The promises page names that case.

## The new designs, as a user would try them

| Question | Runs | Result |
|---|---|---|
| Do full ports stay sound? | Three rings with up to 156 chains and the small class, where up to four in five requests were refused. There were 59 faults, drains and changes of the plant, and many retires and cancels. | `verify` and the outside checker passed all 328 ledgers. With `simulate --aim 30` on the last ones, no packet was dropped, and the longest stay was 95% of its bound. |
| Is a device served twice? | Devices with one to three hosts, under 283 overlapping kills, pauses and cuts of hosts and controllers, and 59 drains | None of 22,166 turns and words was doubled or out of order, in 154 handovers. All chains came back by themselves. |
| Does a loss of the controllers alone stop a chain? | 54 kills, pauses and cuts of one to three controllers, for up to 6 s. One of the two runs had 21 drains too. | No cycle was missed or left out, in 19,895 turns and words. |
| Is a spare safe? | Six scenes with an only host | Four held, in 20 tries on the lease's build just before it landed. Two did not: N2380 and N2382. |
| Does the planned stop from 0.6.0 keep everything? | Two full rings, with 94 and 45 chains. Trackers with states under random changes. All had programs with 0.6.0's Python SDK. | Every grant was unchanged, and results came again. The small class could then be turned on. None of 1,215 states was old or another stage's. |
| Does 0.6.0's C SDK still work for a PLC with two hosts? | The upgrade, and six drains | 182 results in order, and no miss |

The upgraded rings are two of the three in the first row, so old and new grants shared those ports.

## Finds

| | What happens | How often | On 0.6.0 |
|---|---|---|---|
| [N2380](bugs/n2380-spare-at-a-restart.md) | A host has lost its management cable, and a spare calls while all controllers restart. Both serve the PLC for up to 0.8 s. | 3 of 22 tries. With its fix, 0 of 14. | It took such a spare even without a restart. |
| N2382 | A host stalls for about half a second, which is within its lease, while all controllers restart and a spare waits. Both serve the PLC for four or five cycles. | 4 of 22 tries, with the fix of N2380 | 6 of 6 |
| N2381 | A put gives a join of hosted cameras a longer period, and is cancelled or replaced just before its first frame. One to three cycles of the old spec get no turn and no word. It takes no fault. | 9 of 47 such puts; 0 of 51 with agent switches | It refused those puts. |
| N2383 | A camera's program is paused, and the camera goes to another host. When the program wakes, it gets one turn that is long past. Only a sink's words have leases. | 4 of 4 | 4 of 4 |
| N2384 | `check_ledger.py` misreads ledgers that are not at rest. It holds both grants of a move against one pacer, and asks a retired chain in an open change for its protection. | About one such ledger in 25 | Not tried |

N2381 and N2382 were being mended when this was written. On an unfinished build of those fixes, N2382 showed in 0 of 12 tries, against 1 of 8 before. The tester has not tried the fix of N2381.
For N2384, the tester judged the pacers of each grant of a move by themselves. The counts above are with that change.

The tester's own wrong guess: chains stayed revoked after three early runs with failing hosts. That build did not yet have `readmit` by default, and the specs did not ask for it.

## Seen once, and not traced

- A put of a protected tracker was replaced just before its first frame, 4 s after the whole cluster had been paused. The camera still sent one frame of it. The old spec's next frame overtook that one, and the PLC got no word of it.
  It may be N1350. It did not show in 61 cancels that were aimed at it.
- On 76822411, two chains had four results marked `late` within 2 s, after a drain and with all controllers back. The machine's load was 140, and that run did not record its stalls.
  They came 3 to 16 ms after their usual time. In a repeat that usual time was the release itself, 350 ms before the deadline. So either the cameras stalled for a period, or early frames can be called late wrongly.
  It did not show again with the same seed, on that commit or on affabb3c. Nor did it under 350 pauses of 3 to 20 ms of agents, models and PLCs.
- `turn.missed` was 5 where the checker counted 4, after a host's restart, an interrupting put and a repair.

## Not tried

- A whole record with both the levels and frames that go early. The latter had one record and one run with states by themselves, with no violation. Together they doubled no word in the three short runs.
- Real switches, cards or machines. On loopback no queue fills, so the small class was tried in the ledger and the agents, but not on a wire.
- Plants with over 64 devices, where the rule for headroom refuses chains. Full size, overload of the controllers, and frames large enough for the wire threads.
- Whether as many chains fit as did on 0.6.0.
- Restores, `recover`, going back to 0.6.0, wrong clocks, a real loss of power, and devices that answer pings.
- A spare that has the first machine's own address.
- Triggers, recipes, late frames and `deliver_at_us`, which are not built.

## Repeated after the last fixes

The same load and checker ran twice more on b2728ca8, for 90 s each, with passive switches, the small class, hosted devices and early frames. CI ran beside them, and the host stalled for up to 119 ms.
They had 1,886 changing requests and 7,094 reads. No decision was lost, nothing was overbooked or doubled, and the slowest repair took 1.38 s. Ten of 29,057 frames on healthy paths were missed, all in stalls of the host.

| Departure | Scene | Traced |
|---|---|---|
| One cycle had no turn and no word, and the next turn's `missed` did not match | A timed change of a chain with state was cancelled 12 ms after its instant. | No. It resembles N2360. |
| One `turn.missed` of 1,427 did not match | The stage had just moved. | No. One such was seen before. |

The scene of N2382 served a PLC twice in 0 of 12 tries.
