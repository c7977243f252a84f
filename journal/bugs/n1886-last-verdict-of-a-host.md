# N1886: a drain replaced the old host's last verdict too soon

**Found by** an independent tester, which is a model. It stayed for 31 ms, and a PLC with a scan of 40 ms missed it.

**Cause.** The new copy waited for the former one's write, but not for the PLC to read it.

**Fix.** Another copy's word is held too, from when it is first seen.

**Test.** `test_n1886_*` in `tests/devices/test_opcua_order.py` failed before the fix.

**Cost.** The first result on a new host is 50 ms later.
