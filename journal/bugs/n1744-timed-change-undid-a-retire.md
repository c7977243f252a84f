# N1744: a timed change undid the retire of an interrupting changeover

**Found by.** The simulation, in CI.

**How it showed.** In seeds 282 and 783, and passive seed 113, a chain ran its timed spec though a later change with no way back had retired it.

**Cause.** The fix of N1550 let such a chain run until the switch. Its timed change could fall due first, and took it out of the changeover.

**Fix.** Such a chain leaves its timed change at once. A timed put that is set after the retire is the later wish and still holds, so the simulation's checker no longer counts that chain as retired.

**Test.** `Interruption.N1744…`. It was seen to fail without the fix.
