# N316 (open): with a dormant old spec, a broken model before a join passes its trial

**Found by** an independent tester that is a model, in the retest of the [dormant way back](bug-n167-restart-passes-trial.md). It showed before that fix too.

**How it showed.** The cameras' programs were off, a model before a join with `min_inputs` was replaced by a broken one, and the old node was drained. The chain then ran, and every result lacked that input.

**Cause.** A result that lacks an input counts against a trial only if the old grant's results had it. With no old grant the sink's agent has nothing to compare with.

**Not fixed, and not tried.** Counting every failed input against such a trial would take back a sound upgrade beside a camera that fails anyway.

**Test.** `WayBack.AJoinWithADormantOldSpecDoesNotKeepABrokenModel`, which is expected to fail.
