# N18: a second copy passed for a standby

**Found by** an independent tester (a model).

**How it showed.** After an edit from `protection: full` to `standby: true`, both grants ran on one edge node, and the status lacked nothing.

**Cause.** The edit kept the second copy and added a standby. The ledger takes the first twin that runs, which was the copy. `verify` did not look at standbys.

**Fix.** Such a change is a move. The one check and `verify` demand a standby with edge nodes of its own. The upgrade marks a stored one without, so the status says `standby_missing` until it is replaced.

**Tests.** `Edits.DoNotTakeASecondCopyForAStandby`, `Mending.AChainGetsTheProtectionThatItAskedFor`, `test_unproven_ledgers.py`.

**Cost.** That change needs room for a move.
