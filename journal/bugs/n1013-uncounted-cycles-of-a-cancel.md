# N1013: the cycles of a change that is cancelled at its instant are in no count

**Found by** an independent tester that is a model.

**How it showed.** A put of a broken model was cancelled just before its switch. The PLC heard `failed` eight times, and `delivery` showed no miss. A cancel 50 ms later counted all of them.

**Cause.** The ledger does not know whether a source switches before it hears of the cancel, so `withdraw` makes neither version due until the way back.

**Fix.** The sinks count each frame that comes between the two duties ([interludes](../interludes.md)). Frames that never come are [N1350](n1350-lost-in-an-interlude.md).

**Tests.** `Coincidences.TheFailuresOfAChangeThatIsCancelledJustBeforeItsInstantAreCounted` and `TheOldSpecsCyclesAreCountedOnceHoweverLateAChangeIsCancelled`.
