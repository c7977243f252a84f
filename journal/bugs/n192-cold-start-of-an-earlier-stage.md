# N192: a cold start of a stage before the last kept a new chain from running

An independent tester that is a model found it, as what the fix of [N180](n180-cold-start.md) had left. A detector overran its first turn and then skipped, since it saw
no part. Its chain stayed `admitted`.

**Cause.** A skip said only whether the sink's last stage had had the frame, so no other stage could show that it worked again.

**Fix.** A skip names all stages that have had its frame, in place of that one mark. The sink's agent remembers which stages have failed, and forgets each once it has answered.
So a detector's skips still do not answer for a broken classifier behind it.

**Tests.** `QuietStages.SoDoesOneBeforeTheLast` and `ASkipDoesNotAnswerForALaterStageThatHasFailed` in `agent_test`.
