# N851: a new chain said `running`, and its fallback had no frames to carry

**Found by** `simulation --haste --seed 75001991`.

**Cause.** A fully protected chain has a grant, a second copy and fallbacks, and each is probed by itself. An edge node died when the copy and the fallback had answered, but the grant had not.
The chain ran on its copy. A fallback takes the frames that leave on its own grant, and the source sent none there.

**Fix.** A grant also releases once its second copy and one of its fallbacks have answered. The frames are on their way by then, so they cannot be too early. It is still reported only when its own probe is back.

**Not chosen.** Releasing on a fallback's answer alone would give a camera turns while no path is ready, since a fallback carries nothing until a part fails.
Leaving it to the ledger needs a controller, and took 35 ms in that seed.

**Test.** `Fallbacks.OneCarriesThoughOnlyTheSecondCopyOfItsGrantHasAnswered` lost 100 cycles, and now loses none. The seed passes too.
