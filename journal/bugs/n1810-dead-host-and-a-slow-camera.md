# N1810: a slow camera's repair from a dead host passes the two seconds

**Open.** It is a cost of [the hosts' pact](../host-pact.md), which stays, since two hosts at once are worse.

**Found by** an independent tester, which is a model.

**How it showed.** With a period of 0.5 s, a chain ran again 1.65 to 2.08 s after its devices' host was killed. Release 0.5.0 took 1.04 to 1.46 s.

**Cause,** from reading. The new host waits 0.7 s. It does not know the phase of the old grant, so it then leaves out every cycle for which any phase could have had a turn. With a late release that is three periods.

**What would mend it.** The stint could name the former host's earliest phase, which saves up to a period. That is a new stored field, and has not been tried.
Taking the phase from that host's own words is not safe, since a repair may have changed it after they were cut. A shorter wait would no longer outlast the loss of a machine that is both spare and controller.

**What to do.** Keep the period of a camera with two hosts to 0.4 s.

**Test.** The tester's script `dead_host_repair_passes_two_seconds.py` shows it.
