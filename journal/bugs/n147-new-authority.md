# N147: `certs` made a new authority without a word

**Found by** an independent tester that is a model, on 0.3.0. With `authority` moved away, as the command advises, it overwrote `client`, and locked
the operator out.

**Cause.** A missing authority meant a first run.

**Fix.** It is a first run only if the directory has no certificates either.

**Test.** `test_no_new_authority_replaces_one_that_is_kept_elsewhere` in `tests/e2e/test_small_guards.py`, which fails on 0.3.0.
