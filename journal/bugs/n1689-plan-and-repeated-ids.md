# N1689: `plan` refused a file that puts a chain and retires it

**Found by** an independent tester, which is a model. `apply` took that file.

**Cause.** All of it went as one dry run, which names an id once.

**Fix.** Later changes of an id take later dry runs, and a large file goes in parts. A saved plan of such a file is not atomic.

**Test.** `test_n1689_*` in `tests/e2e/test_own_records.py` failed before the fix.

**Guessed wrongly.** Two planned statuses both have revision 0, so the first try called the second put unchanged.
