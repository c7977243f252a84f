# N141: `retire -f` ignored its file's time

**Found by** an independent tester that is a model, on 0.3.0. A chain that the file ended tomorrow was retired at once.

**Cause.** `--at` overwrote the file's `at`, also when it was not given.

**Fix.** All commands take the time from one place. An `--at` that differs from the file's is an error.

**Test.** `test_the_time_in_a_file_is_kept_or_refused` in `tests/e2e/test_asked_for.py`.

**`schedule`** ignored a file's `atomic`, by the same find, and kept half of it. It now gives such a file to the ledger as one changeover. `Schedules` in
`tests/e2e/test_foresight.py` shows it.
