# N9: a restart took a controller from 120 MiB to 3.2 GiB

**Found by** an independent tester that is a model.

**Cause.** The results of atomic changeovers shared their statuses while it ran, and were never packed. A snapshot repeated them, and loading made a copy of each.

**Fix.** They lie in an archive like the other results, and a snapshot's pages are loaded without being unpacked ([N5](n5-backup-too-large.md)).

**Measured,** once: 123 MiB before the restart and 87 MiB after it.

**Test.** `LedgerTest.KeysThatRepeatLargeStatusesTakeLittleSpaceAndStillAnswer`.

**Cost.** The archiver now encodes those results, and the retry of an old changeover decodes them on the thread that applies the log.
