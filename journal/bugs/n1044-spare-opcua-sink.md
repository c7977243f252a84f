# N1044: a spare OPC UA sink overwrites the results

Mended. Found by [a check from outside](../checking-real-frames.md).

**Symptom.** With a copy on each host, as the manual asks, the idle one wrote `lost` ten times a second, with a counter of its own.

**Cause.** It took silence for a loss, and read the PLC's counter only when it started.

**Fix.** It reads the counter before each write. Once another copy has moved it, neither silence nor an old cause is written. That costs one more round trip to the PLC for each result.

**Test.** `test_a_spare_keeps_quiet_beside_the_sink_in_use_and_goes_on_with_its_counter`.
