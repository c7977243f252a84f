# N135: `watch` skipped revisions that two controllers had

**Found by** an independent tester that is a model, on 0.3.0. After one controller's restart, 5 to 7 of 15 watches never told of a retire.

**Cause.** It believed the first 410, and a restarted controller has nothing from before its snapshot.

**Fix.** After a 410 a stream asks each other controller once.

**Test.** `test_a_watch_asks_every_controller_before_it_skips_revisions` in `tests/e2e/test_client.py`, which fails on 0.3.0.
