# N1333: a chain with state and a hosted sink got no standby

Mended. Found by a test of [the witnesses](../state-witnesses.md).

**Symptom.** With a deadline of several periods, such a chain was refused as `search_gave_up`, even on an empty plant.

**Cause.** A standby repeats its twin's stretch from a hosted device. A camera's stretch starts in the first period, but a state's return starts a period before the deadline.
The branch counted its slots from that later period, and took the twin's numbers as they were. So the stretch seemed to arrive whole periods too late.

**Fix.** The repeated stretch is shifted by those periods.

**Test.** The odd seeds of `PowerLoss.LeavesTheStateOfTheCopyThatWasHeard`.
