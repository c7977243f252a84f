# N150: a changeover could not be cancelled after the clocks stepped back

**Found by** an independent tester that is a model, on 0.3.0. It was then more than 31 days away.

**Cause.** The limit for new times was part of reading any time.

**Fix.** Only a new changeover is held to it.

**Test.** `test_a_cancel_is_not_held_to_the_limit_for_new_times` in `tests/e2e/test_small_guards.py`, which fails on 0.3.0.
