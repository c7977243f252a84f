# N1669: the undo of an interrupting swap was refused

**Found by** an independent tester, which is a model. The old chain needed the room of its attached successor.

**Cause.** Only a move in an undo had `interrupt`.

**Fix.** If an undo retires an attached chain, all of its puts have that. [N1866](n1866-undo-interrupts.md) followed.

**Test.** `test_n1669_*` in `tests/e2e/test_undo_files.py` failed before the fix.
