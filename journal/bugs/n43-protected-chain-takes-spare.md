# N43: a protected chain of priority 0 took the spare from priority 9

**Found by** an independent tester that is a model.

**How it showed.** Two nodes died together. The chain that its fallback carried was reported first and got the spare. The other was revoked.

**Cause.** Its new grant was no repair that a higher priority could take over.

**Fix.** A chain that loses nothing by waiting takes no room until its part is `down`. By then the others are reported, and come first. That
holds for a waiting move too. A graph's repair of a lost sink is now provisional like any other.

**Tests.** `Order.AChainThatItsFallbackCarriesLeavesTheSpareToOneThatIsOut`.

**Cost and limits.** Letting the higher priority take that grant over was the first idea. But the fallback may be gone by then, and a
protected chain would be revoked. A carried chain now gets its new grant about 0.2 s later.
