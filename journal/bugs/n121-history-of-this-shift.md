# N121: `history` knew nothing of the present shift

**Found by** an independent tester that is a model, on 0.3.0. At 09:00, `--since 06:00 --until 14:00` said "Nothing happened."

**Cause.** Each time of day was taken for the last such time, so the end was yesterday's.

**Fix.** An end that would come before the start is the next such time of day. Any other end before the start is an error.

**Test.** `test_history_tells_of_the_present_shift` in `tests/e2e/test_asked_for.py`, which fails on 0.3.0.
