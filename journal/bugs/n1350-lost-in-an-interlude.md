# N1350: frames that were lost in an interlude were in no count

It was what was left of [N1013](n1013-uncounted-cycles-of-a-cancel.md).

**How it showed.** A chain's edge node was dead, and a timed retire was cancelled 70 ms before its instant. The sink heard of each frame, but `delivery` lacked those before the way back.

**Cause.** In an [interlude](../interludes.md) only frames that come were counted. The sink could not tell a source that has paused from a dead path.

**Fix.** A source that has gone on with the old spec says so, and the sinks count each cycle. That is a new field of the confirmation and of the status, from feature version 5 on.

**Test.** `Coincidences.FramesThatAreLostBetweenACancelledRetireAndTheWayBackAreToldAndCounted`, which was an expected failure.

**What is left.** If the sources did switch, only the frames that come are counted. Those of a graph in several agents always do, since none can know what the others have heard.
A count needs a duty for the aborted spec beside the next one, and a chain has one. That was not built. `Coincidences.N1350…` is expected to fail.
