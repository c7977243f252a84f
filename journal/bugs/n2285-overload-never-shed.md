# N2285: an overload that began with a stall was never shed

**It showed** when a server with one core was sent 32 Gbit/s. In one run of five no frame at all was on time, and the senders were never asked to stop. Release 0.6.0 did that in two runs of four on two cores.

**Cause.** The shedder counted only lateness that had grown while the thread was at work. If a stall had filled the socket, the lateness could grow no further, so every loss was put down to that stall for ever.

**Fix.** Lateness also counts when the thread has not halved it within sixteen times its length, and its queue has never been empty (`dispatch/shedder.cpp`). None of eight runs then collapsed, and the higher of two priorities had 89 to 97% on time.

**What failed.** We first let a sixteenth of the working time count as growth, and one run of five still collapsed. A trace showed that pauses of over 0.4 ms added more than that, and the work between them took it off again.

**Test.** `Shedding.LatenessThatAStallHasBegun…` in `tests/agent/overload_test.cpp`.
