# K10: a camera that was out of touch kept a replaced spec

The runs with real faults found it. A graph's cameras ran two specs, and one camera's frames reached no sink. Cutting a spare camera's agent off from
the controllers just before a put repeats it: 85 frames in 0.3.0.

**Cause.** The put was admitted before the agent's lease ran out. Its grants could then not start, so they were planned again without that camera. The
trial began and passed with the others, and the old grants went.

**Fix.** From feature version 3, a trial does not begin while no controller reaches a source of the old grants. The old spec runs on until that source
is back, or has failed.

**Test.** `TwoCameras.ANewSpecWaitsForOneThatCannotBeToldToStop` in `agent_test`.

**Cost.** Such a change waits for as long as the agent is cut off.

An agent that is cut off later than that [hears of the instant from its neighbours](k8-k10-k39-hearsay.md).
