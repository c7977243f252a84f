# N259: a retry with `If-Match` put back a chain that had been retired since

**Found by** an independent tester that is a model. A changeover lost its controller midway, a colleague retired one of its chains, and the retry ran that chain again.

**Cause.** A retry reads the chains anew, and took one that was retired by then as absent at the named revision.

**Fix.** A put is stale if its retired chain has a later revision than that. The same rule holds after a changeover's own moves.

The first draft looked only at the chains that still hold grants, and passed the tester's script by luck of timing. A retry now reads the retired statuses too.

**Test.** `DoesNotPutBackAChainThatWasRetiredSince` in `tests/api/changeover_test.cpp`.

**Cost.** A status does not say when its chain was retired. So a retry also gets 412 for a chain that was still draining at the named revision.
