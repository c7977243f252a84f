# N277: the page said "Switched" of a changeover that had been undone

**Found by** an independent tester that is a model. Its broken successor had a new id.

**Cause.** The page looked only for chains that had been changed back, and not for those that the undo had retired or added.

**Fix.** It names each chain whose entry in the history has a failure.

**Test.** `test_a_timed_change_that_is_taken_back_is_not_just_called_switched` in `tests/e2e/test_told_truly.py`, which now expects the added chain too.
