# N93: `DELETE` and `rebalance` ignored their body

**Found by** an independent tester that is a model, on 0.3.0. `{"dry_run": true}` retired the chain.

**Cause.** Their routes allowed a body, and nothing read it.

**Fix.** A route that takes no body answers 400 to any but an empty one or `{}`, which some libraries send unasked.

**Test.** `test_a_body_that_a_call_does_not_take_is_refused` in `tests/e2e/test_conditions.py`, which fails on 0.3.0.
