# N1048: a PLC hears one result on both of its hosts

Mended while the camera keeps its host. Found by [a check from outside](../checking-real-frames.md).

**Symptom.** The PLC's host was paused for about 0.2 s. It and the next host then both told the same result, so a defect could be rejected twice.

**Cause.** The displaced grant goes on until its repair runs, and both carried the same frames. One host would have dropped the second copy.

**Fix.** The source's agent sends a frame that such a repair takes on no older grant. In 47 short faults on Linux bridges, pauses repeated 6 results without that, and none with it.

**What is left.** If the camera changes its host too, no agent knows of both grants. Two short failures of a switch repeated 5 results so. That is [N891](../changing-hosts.md#what-is-open). It needs a camera that gives both hosts a picture, as our stand-in did. After the later work on N891, 38 more faults repeated no result, and one came out of order.

**Test.** `HostedPlc.HearsNoResultOnBothHostsAfterAShortPauseOfOne`.
