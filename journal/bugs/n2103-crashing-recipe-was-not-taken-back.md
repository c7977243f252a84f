# N2103: an interrupting recipe that crashed its model stayed for good

**Found by** an independent tester, which is a model.

**How it showed.** `apply --interrupt` gave a chain `params` on which its model died. The command said that the old spec could not be put back, and ended. The model was restarted a second later.

**Cause.** It tried once, just when the program that both specs call was gone.

**Fix.** While the refusal is `path_unhealthy`, it says so and tries again, until its `--timeout`.

**Test.** `test_n2103_*` in `tests/e2e/test_undo_files.py` failed without the fix.

**Cost.** If the program or node never returns, the command now waits for all of its time.

**At a short period** that took up to a minute, as the tester of the fix found. With `readmit` the recipe crashes each restarted model within about 0.1 s, and each try first waited a second for the failed change to end.
No request now waits for an interruption that has failed, and the command tries again as soon as the chain's status changes. `Changes.N2103…` tests the first.
A try that meets the readmission can get `no_room`, as one of four runs then did. So that refusal counts only if it comes twice in a row. That race has no test.
