# N2037: a sent spec was compared with one that has the copy

**Found by** two independent testers that are models. It came with the fix of [N1331](n1331-both-copies-on-one-machine.md).

**How it showed.** Taking back a timed spec exited with 3, though it was done. With `If-Match`, a changeover's second change of the chain got `stale_revision`. A broken model that came with `--interrupt` was not taken back.

**Cause.** As in [N2032](n2032-undo-of-a-chain-with-a-copy.md), whose fix was for one comparison of many.

**Fix.** One function, `are_same_but_for_copy`, compares specs for the ledger's conditions and for all commands. It replaces the fix of N2032.

**Tests.** `PinnedTracker.N2037*` and `test_state.Counter.test_n2037*`.

**Left.** An undo does not take out that very stage if a client has added it by hand to a chain that needs none.
