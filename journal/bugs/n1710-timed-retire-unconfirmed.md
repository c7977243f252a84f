# N1710: `retire --at` exited with 0 before the camera had confirmed

**Found by** an independent tester, which is a model. The chain then drove its PLC past that time.

**Cause.** `retire` waited only for the sources of immediate retires.

**Fix.** It waits until the change is armed and confirmed, as `apply --at` does, and otherwise names the source and exits with 5.

**Test.** `test_n1710_*` in `tests/e2e/test_own_records.py` failed before the fix.
