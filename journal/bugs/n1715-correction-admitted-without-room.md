# N1715: a correction kept a chain that had no room

**Found by.** An independent tester, which is a model.

**How it showed.** A changeover had taken the room of a chain that it retired. A correction kept that chain beside its successor, and was committed. The chain stayed `displaced`.

**Cause.** A put of the committed spec needs no plan, but this one had no grants.

**Fix.** The ledger plays the return through, and refuses with `no_room` if the old grant would not fit.

**Test.** `KeptRoom.N1715…`. It was seen to fail without the fix.

**Cost.** It is refused even if the chain would fit elsewhere. Planning it anew would have refused the usual way of taking a changeover back, whose room is free only after a drain.
