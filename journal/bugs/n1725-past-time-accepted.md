# N1725: a time that had passed was accepted

**Found by.** An independent tester, which is a model.

**How it showed.** With a hyperperiod of 4 s, a changeover for a second ago was made in half the tries.

**Cause.** The time was rounded up to the next hyperperiod before it was checked.

**Fix.** A time that has passed is not rounded.

**Test.** `test_a_time_that_has_passed_is_refused` in `e2e/test_timed.py`. It fails with release 0.5.0.
