# N10: one large spec filled a controller's memory

**Found by** an independent tester that is a model.

**How it showed.** A chain with a spec of 130 KB was put again and again. After 7,000 puts the controller used 1.6 GiB.

**Cause.** The last 16,384 revisions stayed unpacked, whatever their size. And the compressor looks back 64 KB, so it saw no repeat of such a spec.

**Fix.** Revisions are packed sooner when they are large, and a page stores repeated pieces once ([N5](n5-backup-too-large.md)).

**Measured,** once: 288 MiB after 13,467 puts.

**Tests.** `History.LetsGoOfLargeStatusesSoon`, `Encodings.GiveBackItemsOfAnySizeInAnyOrder`.

**Specs that neither repeat nor compress** still took their size for each key, revision and history entry. No memory holds 250,000 of them: that is 32 GB for one list.
So each list now also ends at a size, as it is packed: 512 MiB for results, 256 for revisions, and 128 for retired statuses and each topic of the history.
A protected line's status and history entry together took 0.4 KB, and a fully protected graph's 2.2 KB. The leader measures once a second, and a command in the log makes all controllers forget the same.
A key outlives its result, and answers `history_gone`, so no request is made twice. The revisions for watchers are each controller's own, and need no command.
The tests are `LedgerTest.LargeSpecsThatNeverRepeatAreForgottenSoonerAndTheirKeysAreNot` and `History.KeepsFewerRevisionsIfTheyAreLargeAndDoNotCompress`.

**Measured,** once, with 256 MiB for each list: one controller stayed between 1.1 and 1.6 GiB from the 2,000th to the 11,000th put of a random spec of 130 KB. It had grown by 600 KB with each.

**Not chosen.** Weighing each spec as it comes needs no command, but would forget the specs that repeat, which cost nothing. Pages on disk would make each snapshot as large.
Refusing such a put would go on until 250,000 others had pushed the old ones out.

**Cost.** After 1,000 to 4,000 of the largest specs, older results, revisions, retired statuses and history entries are gone, those of ordinary chains too. One new command, from feature version 3.
`History.N10KeepsAllItsRevisionsHoweverLargeTheyAre` shows that for revisions, at a 64th of the size, and is expected to fail.
