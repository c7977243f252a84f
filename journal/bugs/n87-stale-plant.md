# N87: a follower that lagged read requests against the old plant

**Found by** an independent tester that is a model, on 0.3.0. It drained the node that had left a zone, and gave a chain the former default period.

**Cause.** A request was parsed with the controller's own plant, which was brought up to date only if parsing failed.

**Fix.** Changeovers and maintenance first wait for an empty proposal. A single put names the plant that it was read against, and is read again if the
ledger has another when it is planned. The ledger sends a plan for an old plant back, and from feature version 3 also one that seems to change
nothing.

**Test.** `test_a_follower_that_lags_reads_requests_against_the_newest_plant` in `tests/e2e/test_conditions.py`, which fails on 0.3.0.

**Cost.** One more round trip through the log for a changeover or a maintenance call, and none for a put.
