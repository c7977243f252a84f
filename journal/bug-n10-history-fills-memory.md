# N10: one large spec filled a controller's memory

**Found by** an independent tester that is a model.

**How it showed.** A chain with a spec of 130 KB was put again and again. After 7,000 puts the controller used 1.6 GiB.

**Cause.** The last 16,384 revisions stayed unpacked, whatever their size. And the compressor looks back 64 KB, so it saw no repeat of such a spec.

**Fix.** Revisions are packed sooner when they are large, and a page stores repeated pieces once ([N5](bug-n5-backup-too-large.md)).

**Measured,** once: 288 MiB after 13,467 puts.

**Tests.** `History.LetsGoOfLargeStatusesSoon`, `Encodings.GiveBackItemsOfAnySizeInAnyOrder`.

**Left.** Large specs that neither repeat nor compress still take their size for each key, revision and history entry. Only refusing them or
forgetting sooner would bound that. `tests/known/test_open_saved_data.py` shows it: about 600 KB for each put of a random spec of 130 KB.
