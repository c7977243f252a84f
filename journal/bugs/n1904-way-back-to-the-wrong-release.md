# N1904: the way back from 0.6.0 led to the ledger of 0.4.0

**Found by** an independent tester, which is a model.

**How it showed.** A cluster had kept its `before-upgrade-1/`. The manual's steps put that in place, and all that 0.5.0 had decided was gone.

**Cause.** The steps were those of 0.5.0. This release converts nothing from it, and so makes no copy.

**Fix.** The manual says that the way back to 0.5.0 is the backup, and warns of the copy.

**Test.** None, since the fault was in the manual.
