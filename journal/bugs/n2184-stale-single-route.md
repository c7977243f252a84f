# N2184: a server that was moved stayed unreachable

**Found by** an independent tester, which is a model.

**How it showed.** With `--pin routes`, a server was moved to another switch, and all scripts were run. Its former switch kept the single route to the empty port.

**Cause.** The new entry was merged into the subnet's route, which the old one overrides.

**Fix.** After it has set a subnet's route, the script removes the single routes in that subnet that it has not set in this run.

**Test.** `test_n2184_*` in `tests/networks/test_switch_setup.py`.

**Cost.** A single route that somebody has added by hand within a subnet of the plant is removed too.
