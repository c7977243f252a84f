# N2103: an interrupting recipe that crashed its model stayed for good

**Found by** an independent tester, which is a model.

**How it showed.** `apply --interrupt` gave a chain `params` on which its model died. The command said that the old spec could not be put back, and ended. The model was restarted a second later.

**Cause.** It tried once, just when the program that both specs call was gone.

**Fix.** While the refusal is `path_unhealthy`, it says so and tries again, until its `--timeout`.

**Test.** `test_n2103_*` in `tests/e2e/test_undo_files.py` failed without the fix.

**Cost.** If the program or node never returns, the command now waits for all of its time.
