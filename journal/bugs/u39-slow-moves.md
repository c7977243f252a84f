# U39: `--make-room` gave up while the moved chains loaded

**Found by** reading. With a `startup_us` above `--request-timeout`, `apply` exited with 4, and its chain was admitted later.

**Cause.** The controller waited for the moves, but reported no progress, so the client took it for stuck.

**Fix.** Its reports have a count, `Moving`, which rises during that wait. The controller bounds the wait. `plant --make-room` and `rebalance` had the same fault.

**Test.** `test_u39_*` in `tests/e2e/test_own_records.py` failed before the fix.
