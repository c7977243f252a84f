# N1516: a controller that was cut off listed no revoked key

**Found by** an independent tester, which is a model.

**Cause.** `GET /v1/certificates` needed no quorum, though the manual exempts only four other calls. A test even demanded the 200. `/v1/timings` was alike.

**Fix.** Both catch up with the log first.

**Tests.** `Readers.N1516…` in `api_test`. `test_revoked_tokens` now demands 503 for both.

**Cost.** `certificate list` needs a quorum. `status` still names expired certificates without one.
