# W1 and U14: nothing named a device that nobody watched

**Found by** an independent tester, which is a model. The plant was switched off and on, and a PLC stayed off. Its chain said `running`, and `status` said "Healthy."

**Cause.** A host concludes nothing from the silence of a device that has never answered it, since some devices ignore pings. The leader took that for health.

**Fix.** The host reports since when it has pinged in vain. After 2 s with no answer to any host, the device is `unwatched`, and `status` lists it.

**Test.** `test_w1_status_names_a_device_that_nobody_watches` in `tests/networks/test_hosted_devices.py` failed before the fix.

**Taken back.** At first such a device needed attention. A tester showed that `status` then failed for ever on a sound plant whose PLC ignores pings.

## A PLC that is off when its hosts start

Its chain still said `running`, since hosts forgot over a restart which devices they had heard.

**Fix.** An agent keeps that in its `--data-dir` (`agent_host/watched_file.h`). Such a device has 2 s to answer the next process, and then falls silent like any other.
It may have been replaced by one that ignores pings. So one that answers only knocks is forgotten, and an agent that may not send pings uses none of its list.

**Not chosen.** The ledger could remember it for agents without a disk, but an operator would then need a command to make it forget. ARP would tell of any device, but the exported scripts pin the neighbours' addresses.

**Tests.** `RestartedHost` in `tests/agent/device_watch_test.cpp`, and `test_w1_a_host_that_restarts…` in `tests/networks/test_hosted_devices.py`.

**Cost.** After a loss of power, the chains of a device that starts more than 2 s after its hosts' agents are revoked, unless they have `readmit`. They used to say `running` meanwhile.

**Still open (U14).** Nothing tells the death of a device that has never answered pings, or whose link states no `address`. Nor does an agent without a `--data-dir` remember any.
`tests/known/test_open_hosted_devices.py` is marked as expected to fail.
