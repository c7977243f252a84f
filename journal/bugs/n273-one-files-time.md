# N273: one file's `at` postponed the whole folder

**Found by** an independent tester that is a model. Today's chains waited for tonight's changeover, and the command exited 0.

**Cause.** All files make one changeover, which took its time from any of them.

**Fix.** Changes with a time and changes without one are refused together, unless `--at` names that time for all.

**Test.** `test_a_files_time_does_not_postpone_the_other_files` in `tests/e2e/test_asked_for.py`.

**The same tester's leads** gave four small fixes. An option no longer takes the next one for its value, `--undo ""` is refused, and so is `If-Unmodified-Since` on a change.
`profile` asks about a unit above a title, and about one such as `delay_100us`.
