# N1580: a packet delay over 100 ms failed every picture

**Found by** an independent tester, which is a model. A slow chain in jumbo frames got a delay of 122 ms.

**Cause.** Aravis gives a picture up 100 ms after its last packet.

**Fix.** The source adds twice the packet delay to Aravis's timeouts for a picture and a packet.

**Test.** `test_n1580_n1594_*` in `tests/devices/test_gige_source.py` failed before the fix.
