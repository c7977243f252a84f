# N88: a revoked token got later statuses

**Found by** an independent tester that is a model, on 0.3.0. A changeover with a key and `wait=running` was answered with an admin's later retire.

**Cause.** The steps of a changeover that is not atomic went to the controller past the code that checks the token.

**Fix.** Signing a write now notes that the call has written, wherever it is sent from, and the changeover asks for its token before it answers. A
call that has written or moved anything gets 503 for a revoked token, never 401. That also covers the rounds of `rebalance` and the moves of
`make_room`.

**Test.** `GetNoResultsOfAChangeoverThatTheyAreRevokedDuring` in `tests/api/gate_test.cpp`.
