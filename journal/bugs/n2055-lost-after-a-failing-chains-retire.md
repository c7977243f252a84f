# N2055: after the retire of a chain that had only failed, its sink heard of frames that never were

**Found by** an independent tester, which is a model. The PLC heard four `lost` and three `no_grant` for cycles without a turn.

**Cause.** Such a chain has no duty, so nothing ended its forecast before its grant went. A sink's agent cannot tell that grant's drain from the one before a repair, during which it must go on telling.

**Fix.** The sinks of an attached chain are told of its end whether or not it has a duty. An agent of 0.5.0 finds no duty that is meant, and ignores that.

**Test.** `OpenWords.N2055*` was marked before.
