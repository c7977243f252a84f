# N1616 and N1617: a dead hosted device was called `healthy` without an answer

**Found by** an independent tester, which is a model.

**It showed** when its spare host's agent started, and when the trunk to that host was cut. A revoked chain was admitted to the dead PLC.

**Cause.** A device is as good as its best stretch, and a stretch that said nothing counted as good.

**Fix.** While one host misses the device, a stretch without an answer leaves the device's silence as it is, and is no better than its own parts.

**Test.** The two tests `PassiveRing.ADeadDevice...` in `tests/health/passive_test.cpp`.

**Cost.** None is known. If no host is left that misses the device, it is still taken to be well, since some devices never answer pings.
