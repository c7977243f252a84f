# N1679: `cancel --all` stopped half way, with the exit code for bad input

**Found by** an independent tester, which is a model. Somebody cancelled one of 60 changeovers meanwhile. It named none of the 50 that it had cancelled, and left 9.

**Cause.** The first error ended the command.

**Fix.** It goes on past a changeover that has gone. After its first cancel, any other error still prints what stands.

**Test.** `test_n1679_*` in `tests/e2e/test_changes.py` failed before the fix.
