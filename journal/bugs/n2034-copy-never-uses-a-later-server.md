# N2034, open: a copy never uses a server that was added later

**Found by** an independent tester, which is a model. It came with the fix of N1331, which is kept since that bug was worse.

**How it showed.** A pinned tracker was admitted with two servers, and a third was added. The second died, and the chain was revoked beside the idle third.

**Cause.** `add_copy.cpp` writes the edge nodes of that moment into the copy's `on`, and no change of the plant renews it.

No fix has been tried, and it has no marked test.
