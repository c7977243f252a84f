# N1720: no put could bring back a chain that was revoked during an edit

**Found by.** An independent tester, which is a model.

**How it showed.** A short fault revoked an edited chain while its changeover was open. A put got 200 and admitted nothing. After a first mend it got `change_open`, and the chain was out until the change ended and somebody put it again.

**Cause.** Each put on a chain of an open change was either met already or a conflict.

**Fix.** A put of the very spec that the change has given a revoked chain readmits it, and the chain stays in the change. That also serves a version that was revoked late in its trial.

**Test.** `OldPlace.N1720…`. It was seen to fail without the fix.
