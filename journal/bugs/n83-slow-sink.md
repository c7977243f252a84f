# N83: a sink that was seconds behind left its chain running

An independent tester that is a model found it. A sink that took two periods for each result heard only `late`, and nothing named it.

**Cause.** Every answer counted as having caught up.

**Fix.** After an answer, a sink is behind since the oldest result that still waits for it was missed.

**Test.** `ASinkThatAnswersButIsASecondBehindCountsAsHungUntilItHasCaughtUp` in `attachment_test`.
