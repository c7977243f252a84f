# N2181: the OPC UA sink wrote `lost` between good results

**Found by** an independent tester, which is a model.

**How it showed.** With `rate_hz: 2`, the PLC's cause became `lost` after each of 12 good results.

**Cause.** The sink calls three periods of silence a loss, and was told a period of 10 ms.

**Fix and test.** Those of [N2180](n2180-period-of-a-frame-rate.md).
