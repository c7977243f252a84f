# N1520: putting many retired chains again stalled a controller

**Found by.** An independent tester, which is a model.

**How it showed.** 75,000 retired chains were put again in another order. That controller answered nobody for 2 s, and lost the lead.

**Cause.** Reading the request looked each chain up at least three times, and each look-up of a retired one unpacks a block of 32 KiB.

**Fix.** Until a put is made, a retired chain that holds nothing is taken for a new id. In the tester's script the longest read now takes 0.13 s.

**Test.** `RetiredChains.N1520…`. It was seen to fail without the fix.

**What is left,** from reading. A step with a condition, or a retire of a retired chain, still unpacks its status.
