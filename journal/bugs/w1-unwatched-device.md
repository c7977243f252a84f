# W1 and U14: nothing named a device that nobody watched

**Found by** an independent tester, which is a model. The plant was switched off and on, and a PLC stayed off. Its chain said `running`, and `status` said "Healthy."

**Cause.** A host concludes nothing from the silence of a device that has never answered it, since some devices ignore pings. The leader took that for health.

**Fix.** The host reports since when it has pinged in vain. After 2 s with no answer to any host, the device is `unwatched`, and `status` lists it.

**Still open.** The chain says `running` all the same. Pings cannot tell a PLC that is off from one that ignores them, and hosts do not remember over a restart which devices they have heard.
A device whose link states no `address` is not pinged, and is not named.

**Test.** `test_w1_status_names_a_device_that_nobody_watches` in `tests/networks/test_hosted_devices.py` failed before the fix.

**Taken back.** At first such a device needed attention. A tester showed that `status` then failed for ever on a sound plant whose PLC ignores pings.
