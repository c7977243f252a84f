# N165: a graph with a quiet sink never ended its trial

An independent tester that is a model found it. It came with the fix of N65. One sink heard only of defects, since its stage skipped every other frame. An upgrade
then stayed `admitted`, and no cycle was counted.

**Cause.** No skipped period proved a grant, also where every stage had had its frame.

**Fix.** A skip by a sink's last stage is marked, in a spare bit of the set of spared stages. It proves a grant if that sink's stage has skipped on an older
grant too. That was too wide: see [N194](bug-n194-one-old-skip.md).

**Test.** `QuietStages` in `agent_test`.

**What is left.** While a camera, or a stage before the last, skips every period, the trial stays open and its cycles are counted only at its end. If the sink's
agent restarts before that, they are in no count. `StandingLine.ItsCyclesAreCountedDuringATrial` is expected to fail. Counting them at once needs a duty for a trial,
since a count is never taken back and the two specs may differ in period and rows. An agent of 0.3.0 on the way drops the mark.
