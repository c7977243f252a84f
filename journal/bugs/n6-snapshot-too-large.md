# N6: past 4 GiB of snapshot, a replaced controller never caught up

**Found by** an independent tester that is a model.

**How it showed.** 38,500 keyed puts of 20 protected graphs made a snapshot of 4.4 GB. The replacement called every chunk malformed.

**Cause.** Snapshots repeated each kept status whole, and a member refused any transfer above 4 GiB, though nothing bounded what the leader held.

**Fix.** A snapshot is about as large as the ledger is in memory ([N5](n5-backup-too-large.md)), and a member takes one of any size.

**Measured,** once: the same puts give 43 MB, and the replacement is ready after 2 s. No transfer above 4 GiB has been tried.

**Tests.** Those of N5. The end-to-end one also sends such a ledger to two members, and replays a key there.
