# N2143: the exported scripts marked knocks as reserved

**Found by** an independent tester, which is a model. A PLC dropped every other ping, and the switch's reserved queues carried 11 kB in 5 s with no chain.

**Cause.** The rules that mark a host's packets to its devices, and theirs to it, left out only ICMP.

**Fix.** TCP port 7 gets the keep-alives' mark too. Run the exported scripts again.

**Test.** `test_n2143…` in `tests/networks/test_hosted_devices.py`.
