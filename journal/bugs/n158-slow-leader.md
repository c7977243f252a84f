# N158: a leader whose packets came 250 ms late never declared a part failed

**Found by** an independent tester that is a model.

**How it showed.** A dead node stayed `down`, and its chain `displaced`, for as long as the delay lasted.

**Cause.** Each heartbeat's predecessor was over 300 ms old when it came, so each looked like an agent's return while most were absent. That began
one roll call after another, and no verdict is final during one.

**Fix.** An agent has returned only if nothing of it has been read for 300 ms.

**Test.** `Verdicts.HeartbeatsThatAllComeLateDoNotPutOffAVerdictForGood`.

**What is left.** Such a leader keeps the lead, and `status` does not name it.

**Cost.** None.
