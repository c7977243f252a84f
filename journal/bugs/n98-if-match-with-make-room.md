# N98: `If-Match` with `make_room` refused itself

**Found by** an independent tester that is a model, on 0.3.0. The request moved another chain, and then got 412 for the revisions of its own moves.

**Cause.** The ledger's revision was tested again when the request came back from its moves.

**Fix.** Once its moves have begun, the request is held to its chains' specs instead, [as a changeover that is not atomic
is](n86-if-match-one-by-one.md).

**Test.** `test_a_changeovers_own_moves_do_not_make_it_stale` in `tests/e2e/test_conditions.py`, which fails on 0.3.0.

**Retries.** One at another controller, after the moves and before the decision, also got 412. A note in each controller mended that, but not for a retry that was planned just
before the moves were applied, or after a snapshot was loaded. So from feature version 3 the ledger keeps the last 1,024 keys whose moves have begun, and has such a retry planned again.
The tests are `test_a_retry_is_not_made_stale_by_the_moves_of_its_first_attempt` in `tests/e2e/test_retries.py`, and `ARetryThatWasPlannedBeforeThemIsNotStaleForThem` in `tests/ledger/moves_test.cpp`.
