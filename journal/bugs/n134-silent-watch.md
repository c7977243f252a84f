# N134: `watch` hung on a connection that died without a reset

**Found by** an independent tester that is a model, on 0.3.0. Forty seconds after a revocation it had said nothing.

**Cause.** Missing bookmarks only started a probe on another connection, whose success cleared the doubt.

**Fix.** A stream has a line every second, so one that brings no byte for five has ended, and is resumed.

**Test.** `test_a_watch_resumes_a_stream_that_has_fallen_silent` in `tests/e2e/test_client.py`. The original script passes.
