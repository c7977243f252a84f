# N194: after one skip by the old model, a model that only skips passed its trial

An independent tester that is a model found it. The fix of [N165](n165-quiet-sink.md) had brought [N65](n65-skip-passes-trial.md) back for it. The old model had given 40 results
and two skips, and the PLC then heard only `nothing`.

**Cause.** A last stage's skip proved a grant if that stage had ever skipped on an older one.

**Fix.** The old stage must have been quiet: for a trial's length and at least three frames it gave no result, and it has not gone on giving results for a trial's length since.
A stage that skips only now and then has a successor that will soon give a result, so that trial needs no such help.

**Tests.** `QuietStages.OneThatOnlySkipsDoesNotReplaceOneThatHasSkippedItsLastFrames`, `NorOneThatWasQuietLongAgo` and `ItReplacesOneThatIsQuietButForALastResult` in `agent_test`.

**Limit.** While the old model is quiet too, nothing tells a model that never speaks from one that has nothing to say.
