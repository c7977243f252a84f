# N1901: two hosts told of the same cycles after quick puts and retires

**Found by** an independent tester, which is a model.

**How it showed.** A chain was put and retired before its first frame, through each of two hosts, and was put again. Both told the PLC `no_grant` or `lost` for the same cycles. A sweep of such sequences also showed misses after later results, with only one change of host, and misses for seconds in which there was no chain.

**Cause.** A retire before the first instant took the chain's only stint out of the ledger. The next put began a list of its own, whose first host waits for nobody. What lay before that list's first stint was every host's to tell, at any time. And the old host took the new handover for a repair, and stretched its retired spec up to it.

**Fix.**
- The ledger keeps an end's first stint when no grant is left, so the next host has a predecessor.
- What lies before a first stint must be told before that begins. This replaces N1761's rule, which held only after a stall.
- A spec is not stretched to a handover once its chain has been over.

**Test.** `QuickRetires.N1901*` tries 72 sequences, of which 19 failed before the fix.

**Guessed wrongly.** By reading, we had blamed the stretching alone. Most failures of the sweep had no stretching in them.
