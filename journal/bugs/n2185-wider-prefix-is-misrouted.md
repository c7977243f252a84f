# N2185: a device with a wider prefix was routed the wrong way

**Found by** an independent tester, which is a model.

**How it showed.** With `--pin routes`, a camera with a /16 address could not be reached among servers with /24.

**Cause.** A switch merges single routes into one for each subnet. The camera's went into the /16, but the servers' /24 covers it too, and wins.

**Fix.** An address that lies in a narrower merged subnet keeps its single route.

**Test.** `test_n2185_*` in `tests/networks/test_switch_setup.py`.
