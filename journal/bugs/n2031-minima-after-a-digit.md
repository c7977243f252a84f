# N2031: `profile` took `eth0_minrtt_us` for samples

**Found by** an independent tester, which is a model.

**Cause.** So that `latency_10min_us` would pass, every "min" after a digit had been made minutes. That opened a part of [N1685](n1685-percentiles-taken-for-samples.md) again.

**Fix.** It is minutes only in a word that is a number and "min", and nothing else.

**Test.** `DelayFile.N2031*`.
