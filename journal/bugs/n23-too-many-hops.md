# N23: the ledger admitted a path that agents refuse

**Found by** an independent tester (a model).

**How it showed.** A supplied path went back and forth 66,000 times. Its agents rejected their whole table, and followed no controller from then on.

**Cause.** Agents take 65,536 places, and nothing before them had a limit.

**Fix.** A supplied grant has at most 1,024 hops, and no path is legal with more than 32,768. The upgrade takes a stored one away, and its chain is placed again.

**Test.** `SuppliedGrants.HaveNoMoreHopsThanAgentsTake`.

**Cost.** None.
