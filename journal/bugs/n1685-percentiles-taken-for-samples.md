# N1685: `profile` took percentiles and minima for samples

**Found by** an independent tester, which is a model.

**How it showed.** `P99Latency_us`, `latency_99pct` and `minrtt_us` were read as single delays, and a column of units was ignored.

**Cause.** The check needed whole words.

**Fix.** A heading is also split between letters and digits, and around the words for a delay. A column of units must agree with the unit that is used.

**Test.** `DelayFile.N1685*`.

**Not chosen.** Taking "min" as a prefix or an ending would refuse `admin_rtt_us`.

**What the fix broke.** A second tester found that it refused `latency_1080p_us` and `latency_10min_us` (N1908). Both are in the test now.
