# N148: a controller and an agent on one machine read the same credentials

**Found by** an independent tester that is a model, on 0.3.0.

**Cause.** Both systemd units named `/etc/hollowmere/credentials`.

**Fix.** The agent reads `/etc/hollowmere/agent-credentials`. Where an agent is set up already, the package makes that a link to the old folder.

**Test.** `Package` in `tests/e2e/test_told_truly.py`. It reads the units and the install script, and runs no systemd.
