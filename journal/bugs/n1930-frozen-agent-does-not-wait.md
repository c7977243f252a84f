# N1930: an agent that had once been frozen served instances twice

**Found by** an independent tester, which is a model.

**How it showed.** A device's agent was frozen for 8 s, and then ran well. A little later all processes restarted with useless wall clocks, and [plant time went back](n64-instances-after-time-goes-back.md). The camera got 42 turns twice.

**Cause.** The carrier does not wait for time that its own clock may have skipped by a jump. It took every long gap for one, for sixteen times its length, though a controller had confirmed the clock. So did its sleep while it had no chain.

**Fix.** A gap is forgotten as soon as the carrier serves an instance while its agent has a controller.

**Test.** `Blackout.N1930*`.

**Left.** A gap still counts as a possible jump if no controller has worked since.
