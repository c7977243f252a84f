# N2680: noise made agents send their whole word with each heartbeat

**It showed** on the hosted campus on separate machines, with no fault. The thread that applies the log took 0.4 to 0.5 cores on all three controllers, much of it in reading heartbeats, and the judge 0.7.

**Causes.** An agent reports a program's good streak for its first 2 s, since that may show another node to be at fault. The streak grows with each frame, so no heartbeat is a beat meanwhile. And one late frame began a new streak.
The judge, for each of 500 degraded ways, read all ways of both ends and judged all their devices, though only a silence can change those verdicts.

**Fix.** A streak is new only when the frames have begun to come here, or after a long failure. The judge looks further only from a silence. Its oracle, which judges every part, agrees.

With 50 servers on one busy machine, the controllers' connections then took in 490 and 560 kB/s in place of 1,300, and their `controller` threads together 0.04 cores in place of 0.064. That plant is too small to show the judge's gain.

**Tried and taken out.** Ignoring changes in a degraded link's measurements. A test demands that they are fresh, and in that run they caused no word.

Test: `ReportedStreaks.N2680*`.
