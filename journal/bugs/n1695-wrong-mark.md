# N1695: `check-network` passed a wrong mark for a hosted device

**Found by** an independent tester, which is a model. A switch set DSCP 26, and the check found no fault.

**Cause.** It took any DSCP but 0 in a ping's answer for the right one.

**Fix.** It demands the keep-alives' DSCP.

**Test.** `test_n1695_*` in `tests/networks/test_check_network.py` failed before the fix.

**Left.** The check sees only ICMP, so it cannot see a port that marks pings rightly and pictures wrongly.
