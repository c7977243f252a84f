# N1480, open: a slow chain that changes hosts is repaired too late

The two seconds make no exception for a long period. But [a stint](../stints.md) begins with the first whole cycle that lies 0.1 s ahead, and a period more for a camera. The release may lie at the end of that cycle.

A script cut the cable of the PLC's host at ten points of a cycle, with the release at the cycle's start or 10 ms before its end. These are the longest simulated times until `running`, or how many of the ten passed 2 s.

| Period | The PLC moves: start | end | The camera too: start | end |
|---|---|---|---|---|
| 0.5 s | 0.75 s | 1.25 s | 1.20 s | 1.70 s |
| 0.6 s | 0.85 s | 1.45 s | 1.39 s | 1.99 s |
| 0.7 s | 0.95 s | 1.65 s | 1.64 s | 4 late |
| 1 s | 1.25 s | 3 late | 2 late | 10 late |

`Stints.ARepairIsInTimeWithAPeriodOfASecond` is marked as expected to fail.

A repair that moved a free phase to the start of the cycle would save up to one period. The table shows that this is not enough for a camera at 1 s, which would also need its turn less than a period ahead. Neither was built.
The manual first listed this as a limit of the promise, with one period too few.
