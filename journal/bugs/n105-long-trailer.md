# N105: a request with a long trailer got no answer

**Found by** an independent tester that is a model, on 0.3.0. A trailer of 70,000 bytes was logged as `call_failed`.

**Cause.** The HTTP parser throws for a field above 64 KiB, where it reports other faults as values.

**Fix.** That is answered with 413.

**Test.** `test_a_long_trailer_is_answered` in `tests/e2e/test_small_guards.py`.
