# N122: a resumed `watch -l` had a gap, and showed another line's change

**Found by** an independent tester that is a model, on 0.3.0.

**Cause.** It began with the chains that the selector picks now, and not with those that it picked at `--after`.

**Fix.** It takes the selection back to that revision with the specs in the history. If the history does not reach back, it says so and lists every chain, as after
any gap. Without `--after` it starts at the very revision of its list.

**Test.** `test_a_resumed_watch_picks_by_the_labels_of_that_time` in `tests/e2e/test_foresight.py`.

**Cost.** `watch -l --after` reads the whole history once.
