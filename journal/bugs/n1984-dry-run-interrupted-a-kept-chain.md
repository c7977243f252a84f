# N1984: a dry run admitted a put that a timed change refuses

**Found by** an independent tester, which is a model. It is a rest of [N1872](n1872-rehearsed-chain-left-out.md).

**Cause.** The ledger refuses to interrupt a chain that a timed change keeps, but only when it decides.

**Fix.** A dry run notes those chains, and gives the same refusal if its plan needs their room.

**Test.** `TimedChange.N1984…` failed without the fix.
