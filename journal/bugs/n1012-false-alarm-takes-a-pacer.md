# N1012: a false alarm costs a protected line frames on passive switches

**Found by** an independent tester that is a model.

**How it showed.** Two lines with `zone` protection missed 7 cycles in 90 s on healthy paths, outside any stall that was measured at real-time priority. On switches with agents they missed none.
Eight agents, three controllers and 50 programs shared four cores. In one case the fallback led into a room that was dead.

**Cause,** inferred from the hops of those misses. A late keep-alive starts the fallback, which takes the pacer from a frame that is on its way. When the alarm ends, the fallback's kept frames meet the next ones in that pacer.

**Fix.** That of [N1014](n1014-on-the-fallback-for-good.md). No test stages the false alarm itself.
