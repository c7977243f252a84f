# N1670: an undo set a timed retire again as a change of its own

**Found by** an independent tester, which is a model. The successor failed, and the old chain did not return.

**Cause.** The undo sent only its own chains for that time.

**Fix.** A saved `next` has its change's id. The rest of that change is sent along, so it is replaced whole. If the rest has been cancelled, the file is stale.

**Test.** `test_n1670_*` in `tests/e2e/test_undo_files.py` failed before the fix.

**Guessed wrongly.** The first try took a chain that a correction had given its running spec back for a part of the rest, and so called a good file stale. A change's record now lists those as `done_at_once`.

**Cost.** The timed change gets a new id and author, and is armed again.
