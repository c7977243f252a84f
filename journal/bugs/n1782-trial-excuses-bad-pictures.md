# N1782: a trial excused pictures that crashed a model

**Found by** an independent tester, which is a model, in the fix of [N1130](n1130-trial-kills-the-last-copy.md). No release had it.

**It showed** when a chain got a harmless recipe while its line stood, and the line's first pictures crashed the model. The change aborted, and the old spec took the same pictures to the last copy, on which a healthy chain ran.

**Cause.** I had put a single death in a trial down to the new spec, and lifted every bar for the old one.

**Fix.** The old spec gets the last copy only while no other chain uses it, as in 0.5.0.

**Test.** `OutlivesPicturesThatTurnDeadlyDuringATrial` in `tests/simulation/last_copy_test.cpp`.

**Cost.** A mistyped recipe can still get its own unprotected chain revoked, if others use the last copy. And pictures that turn bad during a trial can still take an idle last copy that others are about to need.

The same tester found [N1783](n1783-unusable-copy-counts-as-left.md).
