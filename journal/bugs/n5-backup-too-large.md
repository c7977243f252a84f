# N5: a healthy cluster could not be backed up

**Found by** two independent testers that are models.

**How it showed.** 249,000 keyed puts of 1,000 protected chains made a backup of 1.24 GB, and `backup` gave up at 1 GiB.

**Cause.** Each key keeps a whole status, with the spec again for each grant. Memory holds them compressed, and the backup held them plain.

**Fix.** Backups and snapshots hold the pages as they lie in memory (`save_tables`). In a page, an item of 4 KiB or more is cut into pieces by its
content, and a piece is stored once. `backup` has no limit of its own any more, which also serves a cluster that is not upgraded yet.

**Measured,** once each. That ledger's backup has 278 MB and takes 4 s. With 248,000 keys of 40 graphs it has 22 MB, where it would have had 1.25 GB.

**Tests.** `LedgerTest.KeysThatRepeatLargeStatusesTakeLittleSpaceAndStillAnswer`, `ALedgerThatWasSavedInPagesGoesOnAsTheOriginal`, and
`test_new_epochs.test_keys_of_large_statuses_are_backed_up_and_sent_in_little_space`.

**Not chosen.** Forgetting results by size breaks the promise of 250,000 keys. Zstandard's long window would find the repeats, but is no dependency on every supported system.

**Cost.** A second form of the stored ledger, from feature version 3 on. The archiver hashes large items; I did not measure that.
