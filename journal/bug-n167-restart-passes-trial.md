# N167: a restart of an end's program passes a broken model (open)

An independent tester that is a model found it, also in 0.3.0. While the camera skips, a broken model is put, and the sink's or the source's program is restarted.
The model is then `running`, though no frame has tried it.

**Cause.** The old spec's grants drain as soon as one of its ends is missing. With no older grant, skips prove the new one.

**Not fixed.** The old grants would have to stay through a trial while the ends are away. Then a missing sink's `absent` would fail every trial that it meets, so the
rule for trials must change with it. That was not tried.

**Test.** `StandingLine.ARestartOfItsSinksProgramPassesNoTrial` in `agent_test`, expected to fail.
