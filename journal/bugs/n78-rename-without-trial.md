# N78: a renamed stage had no trial

An independent tester that is a model found it. A spec that only renamed a stage broke the join that asked for the old name, and was kept.

**Cause.** Such a put was an edit, which keeps its grants.

**Fix.** An attached chain whose stage gets an input under another name needs new grants, and so a trial.

**Test.** `Changes.AnotherNameForAStagesInputHasATrial` in `agent_test`.

**Cost.** Such a put is now a move, and needs the room for one.
