# N102: `wait=running` was cut off after ten minutes

**Found by** an independent tester that is a model, on 0.3.0. A model may take 1,000 s to load.

**Cause.** A connection whose call was under way had the limit of an idle one.

**Fix.** That limit starts again for as long as the call is under way and its client is there. Calls have their own limits.

**Test.** `AnAnswerMayTakeLongerThanAConnectionMayBeIdle` in `tests/api/http_test.cpp`.
