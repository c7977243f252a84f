# N124: a protected chain's row ended on a node that it had left

**Found by** an independent tester that is a model.

**How it showed.** After its node died, the page said "e1 on its fallback" for good, while the chain ran on `e3`. Its program takes 3 s to load.

**Cause.** The controller joins the move off a fallback to the outage only if it comes within the two seconds of a repair. But the chain
stays on its fallback until the new grant's programs have loaded.

**Fix.** The chain's start-up time is added to those two seconds, in `api/outages.cpp`. The page itself was right.

**Test.** `OnItsFallback.AChainLeavesItInTheSameOutage…` in `api_test`.

**Wrong guess.** I took this for the cause of [K71](k71-page-test.md), whose chains load nothing.

**A move that is later still,** as when there is no room for a minute, was missing from the row too. It now ends the row whenever it comes, and keeps its own entry in `history`, with its own time. `OnItsFallback.N124…` shows it.
