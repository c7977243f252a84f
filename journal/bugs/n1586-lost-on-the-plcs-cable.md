# N1586: results that were lost on a hosted PLC's cable counted as on time

**Found by** an independent tester, which is a model.

**How it showed.** A watched PLC's cable was out for 0.7 s, three times. The PLC lacked about 20 results, none or one counted as missed, and `history` said that there was no gap.

**Cause.** A result was counted when the sink's program took it, at the host. The pings that showed the outage fed only the link reports.

**Fix.** A result for a watched device counts once a later ping has been answered. If the stretch falls silent first, or is silent already, it is `lost` (`agent/last_stretch.h`).

**Test.** `LastStretchOfAResult.*`. It tests a new class, so only the tester's script was seen to fail before.

**Cost.** Such results are counted up to 60 ms later. Pings leave every 50 ms, so each end of an outage can be wrong by the results of that time.

**A regression.** A PLC that dropped only its pings for 0.3 s got every result, and they counted as `lost`. So after a lost ping the host also knocks: it asks for a TCP connection to the device's echo port, as Java's `isReachable` does. A refusal vouches for the results as a ping's answer would. It says nothing of the device's health, since a firewall may give it. `Knocks.*` and `Knocker.*` test the new parts, and only the tester's script was seen to fail before.
That costs up to 40 small packets in each silence, and none otherwise. To count such results as `unobserved` would have hidden the commoner case, a cable that is out.

**What nobody knows.** Whether a result reached a device that answers no pings, or was lost in an outage of under 0.3 s. A device that drops its knocks with its pings looks like a cut cable.
The agent sees the same in each pair of cases, so only a sink that says what its PLC has acknowledged could tell them apart. `LastStretchOfAResult.N1586Nor*` is expected to fail.
