# N1540: a cordon kept a chain from its old room

**Found by.** An independent tester, which is a model.

**How it showed.** A node was cordoned during a trial that had taken a chain's room. After the abort that chain stayed `displaced`.

**Cause.** The return counted as a new grant.

**Fix.** The room is the chain's own, so a cordon does not keep it out. A drain still does, since that part may be switched off.

**Test.** `KeptRoom.N1540…`. It was seen to fail without the fix.
