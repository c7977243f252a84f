# N1692: an ARP storm displaced healthy chains

**Found by** an independent tester, which is a model. Broadcasts from a port outside the plant gave 7 to 15 displacements in 8 s.

**Cause.** The exported script put all ARP into the keep-alives' queue of 16,000 bytes.

**Fix.** ARP has a queue of its own, below the keep-alives. It stays above ordinary traffic, since a routed plant's hosts need it during a file copy too.

**Test.** `test_n1692_*` in `tests/networks/test_switch_setup.py` failed before the fix.

**Cost.** An ARP storm can still starve ordinary traffic.
