# A burst of changes must not start elections

**The problem.** K1 was seen once on a hundred machines with packets of 1,500 bytes: a burst, a pause of the leader, and then seven elections. Two tries on one machine had not repeated it.
K2 was the same collapse on a host that withheld much time.

**How it repeats.** `bench/burst.py --mbps 200 --agents 60 --pause` sends all TCP of a cluster through one queue of 200 Mbit/s and 20 ms, offers 8,000 changes a second for 9 s, and stops the leader for 2.5 s.
That should take one election. The machine had a load of 45 to 105 on 32 cores, and each figure is one run.

| Controllers | Client | Elections | Until all is answered, s | Outcomes unknown | Retries |
|---|---|---|---|---|---|
| As before | As before | 7; 8 | 49; 44 | 8,040; 8,054 | 842,000; 716,000 |
| Spare heartbeats | As before | 1 | 66 | 18,271 | 1,487,000 |
| As before | Holds back after a 429 | 1 | 17.5 | 0 | 30,000 |
| Spare heartbeats, and Retry-After enforced | As before | 1; 1 | 18.6; 17.9 | 0 | 50,000; 48,000 |
| Both of those | Holds back | 1 | 17.1 | 0 | 24,000 |

There were two causes, and each needed its own cure.

1. **The leader was judged by one TCP stream.** A stream that has lost its last packets waits at least 200 ms, and a follower waits 180. So leader and followers now also send bare heartbeats on the connection for
   snapshots, which is idle otherwise. That alone ends the elections, but makes the burst slower.
2. **Refused requests filled the network.** Our own client retried a 429 within a millisecond, over 3,000 connections, beside which the log's two got next to nothing. It now gives a controller no more calls at once than it had at the last
   429, and slowly more. Other clients may do as ours did. So while a proposal takes over 200 ms, a connection that was told 429 is not read for its second of `Retry-After`.
   That is not done always, since a proxy sends other clients' requests over the same connection.

## What did not help

| Idea | Result |
|---|---|
| Fewer changes on their way through the log while it is slow | With 1,536, 576 and 192, a read's median was 31, 126 and 72 ms, and its p99 805, 405 and 354. Another run with 1,536 gave 142 and 567. That is within the spread, so it was dropped. |
| Heartbeats as datagrams | Not built. They need another port in the firewall, and their own authentication. |
| More patience after a needless election | Not built. It would come out of the two seconds when the leader really is dead. |

## Wrong guesses

The earlier guess was that agents' tables crowd out the heartbeats. With 60 agents those are few, and the elections came all the same.
I expected a lack of processor time to do it too. With one core for each controller and 20,000 changes a second, the code as it was had one election and no false verdict.
A smaller burst (6,000 a second for 6 s through 150 Mbit/s) showed nothing either: the retries must build up first.

A read took up to 1.5 s in the worst run, so a repair on so full a network can still miss its two seconds. That is K27.

## K2 and K27 in simulated time

Both have a test in `tests/simulation/management_test.cpp`. These figures are from before [K2](bugs/k2-starved-controllers.md) was mended and [K27](bugs/k27-lossy-management-network.md) narrowed. Each figure below is the range over eight seeds, with spare heartbeats.

**K2.** For ten seconds all three controllers run and stand still by turns, each for its own random spells. These are the new terms:

| Runs for up to | Stands for up to 50 ms | 150 ms | 250 ms | 400 ms |
|---|---|---|---|---|
| 20 ms | 0 to 1 | 0 to 1 | 0 to 1 | 0 to 1 |
| 100 ms | 0 | 0 to 1 | 0 to 2 | 0 to 2 |
| 400 ms | 0 | 0 | 0 to 4 | 1 to 6 |

I expected the smallest share of a processor to be worst. But a follower counts its own stall as only two heartbeats, so it gives the leader up only if it runs on while that one stands.
The test has the last cell. It sends no changes, so it shows that starved hosts cause elections, and not that 20,000 changes a second starve them so.

**K27.** An edge node's agent is killed, while what the controllers send each other is lost and sent again as by TCP. The agents' connections lose nothing, and no queue fills.

| Lost | None | 5% | 10% | 20% | 30%, as in the test | 50% |
|---|---|---|---|---|---|---|
| Until the chain runs again, s | 0.05 to 0.06 | 0.05 to 0.44 | 0.05 to 1.0 | 0.05 to 2.3 | 1.4 to 4.0 | 2.2 to 11.2 |

In my first model nothing was lost twice. No repair then took more than 1.9 s, even at 50%.
