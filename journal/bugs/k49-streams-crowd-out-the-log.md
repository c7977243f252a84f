# K49: event streams crowded out the log

**Found by** the runs on separate machines.

**How it showed.** A leader had 200 watchers, and a link of 2 Mbit/s whose queue knew no priorities. One put's events filled that queue with 700 kB. The next put got 503 after 7.6 s, and there was an election.

**Cause.** The kernel keeps each connection's share of the queue small, but not that of 200 together.

**Fix.** Linux charges a packet to its socket until the card has sent it. Each stream looks at that 0.3 ms after a write, and the feed begins no round of writes while they have over 8 KiB waiting.
After such a wait, or a quiet time, a round is one write, and each next one is half as large again. This does not depend on a watcher's distance, or on when it acknowledges, and one that does not read counts for nothing.

**Measured** on a busy machine. In 36 runs the slowest of five puts took 1.2 to 1.4 s, and there was no election. The queue stayed under 80 kB in the six runs in which that was noted.

**Test.** `tests/networks/test_full_link.py`, which was marked.

**What did not do.** With 32 KiB, and six writes in the first round, the queue held 100 kB and the leader was lost. A watcher that has waited gets all its events in one write, so each write is large just when the link is full.

**Not chosen.** Waiting for a round trip through the log after each round needs no look at the sockets. But the log is also slow in a flood of changes, just when the streams must be quick.

**Cost.** One timer and one system call for each write. After a quiet time, the hundredth watcher hears of an event about 3 ms later, by calculation. A few watchers behind a slow card of the controller's own can hold the others up for [half a second](n2125-watchers-that-are-off.md) at a time.
A queue in a switch further on is not seen. No real card was tried.
