# N136: `--request-timeout` ended an answer that kept coming

**Found by** an independent tester that is a model, on 0.3.0. `get` of 1.3 MB over 256 kbit/s failed after 30 s.

**Cause.** Only a report of planning counted as progress.

**Fix.** Bytes of a long request or of a 200's body count too, for that attempt alone, so retries cannot go on for ever. A call whose bytes flow is
not moved to another controller for slow probes.

**Test.** `test_an_answer_that_keeps_coming_is_not_given_up` in `tests/e2e/test_client.py`, which fails on 0.3.0.
