# N2037, open: a sent spec is compared with one that has the copy

**Found by** an independent tester, which is a model. It came with the fix of N1331, which is kept since that bug was worse.

**How it showed.** Taking back a timed spec exits with 3, though it was done. With `If-Match`, a changeover's second change of the chain gets `stale_revision`.

**Cause.** As in [N2032](n2032-undo-of-a-chain-with-a-copy.md), but in `changeover_send.cpp` and `api/batch.cpp`. One comparison that knows of the copy would end the kind.

No fix has been tried, and it has no marked test.
