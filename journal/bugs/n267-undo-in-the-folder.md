# N267: `apply -f .` read its own undo file

**Found by** an independent tester that is a model. Each run took back the prune of the one before.

**Cause.** A folder stands for all JSON files in it, and `--undo` could write one there.

**Fix.** `--undo` and `plan --save` refuse a name that one of the `-f` folders would stand for. Passing over that one file was not enough, since the next run may name another or none.

**Test.** `test_no_undo_or_plan_is_written_where_the_next_run_would_read_it` in `tests/e2e/test_asked_for.py`.
