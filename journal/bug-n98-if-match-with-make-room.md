# N98: `If-Match` with `make_room` refused itself

**Found by** an independent tester that is a model, on 0.3.0. The request moved another chain, and then got 412 for the revisions of its own moves.

**Cause.** The ledger's revision was tested again when the request came back from its moves.

**Fix.** Once its moves have begun, the request is held to its chains' specs instead, [as a changeover that is not atomic
is](bug-n86-if-match-one-by-one.md).

**Test.** `test_a_changeovers_own_moves_do_not_make_it_stale` in `tests/e2e/test_conditions.py`, which fails on 0.3.0.

**Retries.** One at another controller, after the moves and before the decision, also got 412. Every controller now notes from the log which keys have begun their
moves. The test is `test_a_retry_is_not_made_stale_by_the_moves_of_its_first_attempt` in `tests/e2e/test_retries.py`.

**What is left.** That note is not in the ledger. A retry that is planned in the instant before the moves are applied, or at a controller that has since loaded a
snapshot, still gets 412.
