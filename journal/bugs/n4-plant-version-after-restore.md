# N4: an old `If-Match` on the plant passed after a restore

**Found by** two independent testers that are models.

**How it showed.** A restore set the plant's version back. After the next change it was one that a client still held, whose put then undid that change.

**Cause.** `begin_epoch` raised revisions and grant ids, and not the plant's version.

**Fix.** It raises that too. Of the ledger's other fields, agents hold addresses (N3) and generations (N73), clients hold tokens (K6), and the
rest are compared only inside one log.

**Tests.** `LedgerTest.NoPlantVersionOfAnEarlierEpochComesAgain`, `test_new_epochs.test_an_old_version_of_the_plant_never_matches_again`.

**Cost.** After a restore the version has 16 digits, as revisions do.
