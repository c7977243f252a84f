# N103: `certs` used an authority's key that all could read

**Found by** an independent tester that is a model, on 0.3.0. It signed without a word.

**Cause.** That one secret was read without the check of its mode.

**Fix.** It has the same check as the others.

**Test.** `test_an_authoritys_key_that_all_can_read_is_refused` in `tests/e2e/test_small_guards.py`, which fails on 0.3.0.
