# N94: `$HOLLOWMERE_TOKEN` lost to the admin's token

**Found by** an independent tester that is a model, on 0.3.0. With `$HOLLOWMERE_DIR` set, a command that was given a read token retired a chain as
`admin`.

**Cause.** Any directory's token went first.

**Fix.** The variable goes before a directory that the environment names. Beside `--dir` or `--credentials` it may be another cluster's, so a
difference is an error.

**Test.** `test_the_token_that_a_user_names_is_used` in `tests/e2e/test_conditions.py`, which fails on 0.3.0.
