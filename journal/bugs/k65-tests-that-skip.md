# K65: CI passed when tests skipped themselves

**Found by** reading.

**Cause.** Tests that need root, network namespaces, `ptrace`, `strace` or an earlier release skip themselves without them, and `ctest` calls that a pass. Nothing installed `strace`.

**Fix.** `.ci/run` sets `HOLLOWMERE_NO_SKIPS`, and `scripts/run-tests.sh` then fails on each skip in the run's log. `scripts/setup.sh test` installs `strace`.

Three reasons still pass: what a sanitizer does not bear, an earlier release in a shallow clone, and a pause in `test_agent` that a busy machine made too long.
A failure for the last would be one by chance.

**Tried.** A run of `test_slips` with `strace` off the path fails with the variable, and passes without it.
