# N1350: frames that are lost in an interlude are in no count

**Open.** It is what is left of [N1013](n1013-uncounted-cycles-of-a-cancel.md).

**How it shows.** A chain's edge node is dead, and a timed retire is cancelled 70 ms before its instant. The sink hears of each frame, but `delivery` lacks those before the way back.

**Cause.** In an [interlude](../interludes.md) only frames that come are counted. The sink cannot tell a source that has paused from a dead path.

**What would mend it.** The source says in its confirmation for which cycles it had turns, and the ledger passes that on to the sinks.

**Test.** `Coincidences.FramesThatAreLostBetweenACancelledRetireAndTheWayBackAreToldAndCounted`, which is marked.
