# N201: an atomic changeover over a stalled trial had no consecutive revisions

**Found by** an independent tester that is a model, in a retest of N163, whose fix caused it. The results were at revisions 8 and 10.

**Cause.** A put takes a stalled trial back before it is admitted, and that revision came inside its step.

**Fix.** A changeover takes such trials back before its first step. For a put of the old spec the take-back is the step, and stays in its place.
`history` now shows what a take-back changed beside its reason.

**Test.** `OverAStalledTrialHaveConsecutiveRevisions` in `tests/agent/changeovers_test.cpp`.
