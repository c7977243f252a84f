# N1699: frames that are not IP got into the reserved queue

**Found by** an independent tester, which is a model. Sampled Values with the id 0x40b8 begin like an IPv4 header with DSCP 46.

**Cause.** The filters did not look at the EtherType.

**Fix.** They match the two bytes before the header. A filter for `protocol ip` would miss packets that have a VLAN tag.

**Test.** `test_n1699_*` in `tests/networks/test_switch_setup.py` failed before the fix.
