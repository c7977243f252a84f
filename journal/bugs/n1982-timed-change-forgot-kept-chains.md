# N1982: a timed change forgot the chains that it keeps as they are

**Found by** an independent tester, which is a model. It is a rest of [N1872](n1872-rehearsed-chain-left-out.md).

**How it showed.** An undo set a part of a timed change again, which replaced that change. A chain that the change had only noted could then be altered, and was not put back at the time.

**Cause.** Those chains show in no status, so the command could not name them. Reading showed the same loss for any correction, and when the last member was retired.

**Fix.** In the ledger, for all clients. A timed change that supersedes another inherits the chains that it does not name. One with such chains stays set when its members have left.

**Test.** The two `Rehearsed.N1982…` failed without the fix.

**Cost.** Leaving a chain out of a corrected file does not free it from the change. A cancel does.
