# N1983: a second timed change forgot a chain that it was to keep

**Found by** an independent tester, which is a model. It is a rest of [N1872](n1872-rehearsed-chain-left-out.md).

**How it showed.** Two timed changes asked for a chain as it was. A put altered it, and the first put it back, or was cancelled. The second then said `committed`, though the chain had another spec.

**Cause.** A chain can join one timed change at a time, and a change knows a kept spec only by its age.

**Fix.** When the first is made or called off, the chain joins the next that has noted it, with the same spec.

**Test.** The two `TwoShifts.N1983…` failed without the fix.

**Cost.** The chain then switches at the second time too, to the spec that it has. It is not passed on if the two times are under a second apart, and the second change then lists it under `left`.

**After a correction** of either change the chain was still forgotten, since a new change has a new age. A change now [knows each kept spec](../kept-specs.md). The three further `N1983…` tests show it.

**The simulation** let a chain enter any timed change that had noted it. It now demands an earlier one that has just been made or called off, and that asked for that spec or has replaced it.
