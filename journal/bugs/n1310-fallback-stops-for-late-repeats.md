# N1310: a real fallback stopped while the repeats of its news were late

**Found by** seed 140001294 of the mix on 08ddaa71. A model overran, and its chain's fallback carried only some of the frames for 0.6 s.

**Cause.** A real frame went on only if the last notice was at most 20 ms old. A busy agent on the way of the news made the notices up to 64 ms old.

**Fix.** A failure that has lasted is taken to last as long again, up to 250 ms, unless its end is told. The forwarder now also hears when a link was only late.

**Test.** `FailingProgram.ItsFallbackGoesOnWhileTheRepeatsOfTheNewsAreHeldUp` lost 58 cycles before, and loses 1 now.

**What is left.** A first notice that is late still lengthens the gap, which is K18.
