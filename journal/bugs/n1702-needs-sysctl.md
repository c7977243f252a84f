# N1702: an exported script stopped on a host without procps

**Found by** an independent tester, which is a model. It had made no queue by then.

**Cause.** It called `sysctl`, which the manual does not list.

**Fix.** It writes to `/proc/sys`.

**Test.** `test_n1702_*` in `tests/networks/test_switch_setup.py` failed before the fix.
