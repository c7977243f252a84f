# N165: a graph with a quiet sink never ended its trial

An independent tester that is a model found it. It came with the fix of N65. One sink heard only of defects, since its stage skipped every other frame. An upgrade
then stayed `admitted`, and no cycle was counted.

**Cause.** No skipped period proved a grant, also where every stage had had its frame.

**Fix.** A skip by a sink's last stage is marked, in a spare bit of the set of spared stages. It proves a grant if that sink's stage has skipped on an older
grant too. That was too wide: see [N194](n194-one-old-skip.md).

**Test.** `QuietStages` in `agent_test`.

**The counts (K17).** While a camera, or a stage before the last, skips every period, the trial stays open, and its cycles were counted only at its end. A restart of the sink's agent
then lost them. Whether a trial passes or is taken back, they end in the same row with the same fates, so the sink's agent now counts them as they come, in a log that it drops at the
trial's end. An agent that restarts in a trial also finds the old spec's count again, which it had not. `Skips.ATrialsCyclesAreCountedAsTheyComeAndOnlyOnce` and the three tests after it show that.

**What is left.** A trial that changes the period, the sink or [its row](n234-trial-counted-twice.md) is still counted at its end, since a count is never taken back, and its number of cycles or its row depends on the outcome.
`OpenFrames.ATrialOfAnotherPeriodIsCountedWhileItLasts` is expected to fail.
