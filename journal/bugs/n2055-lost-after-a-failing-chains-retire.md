# N2055, open: after the retire of a chain that has only failed, its sink hears of frames that never were

**Found by** an independent tester, which is a model. The PLC heard four `lost` and three `no_grant` for cycles without a turn.

**Cause,** from reading. Such a chain has no duty, so nothing ends its forecast before its grant goes. A sink's agent cannot tell that grant's drain from the one before a repair, during which it must go on telling. Nothing has been tried.

**Test.** `OpenWords.N2055*` is expected to fail.
