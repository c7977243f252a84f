# N79: the manual let a stage take its node's jitter too

An independent tester that is a model found it. Eight stages on one lane each took 6.5 ms with a `wcet_us` of 5 ms, as the manual allowed. Some lost
most frames, and `status` named nothing.

**Cause.** Jitter books no time, so `wcet_us` must cover the whole run. The manual and the check of run times both added the node's jitter.

**Fix.** The manual says so now. `status` also names a stage of which most runs, and at least ten, are longer than its `wcet_us`. A single longer run
may be the host's delay, since that is measured with it.

**Test.** `Overruns.ANodesJitterExcusesALongRunNowAndThenButNotTheUsualOne` in `analysis_test`.

**The tester's script** asks that such stages lose no frames, which their booked time cannot give. It still shows the losses, now with the stages
named.
