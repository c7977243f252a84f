# N1665: `cancel` called a corrected changeover cancelled

**Found by** an independent tester, which is a model. It exited with 0, and the correction was made at its time.

**Cause.** A replaced change is `aborted` too, and the command did not read why.

**Fix.** It reports the change's own reason, which names the successor, and exits with 3.

**Test.** `test_n1665_*` in `tests/e2e/test_changes.py` failed before the fix.
