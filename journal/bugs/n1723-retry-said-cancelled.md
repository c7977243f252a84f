# N1723: the retry of a successful put said `cancelled`

**Found by.** An independent tester, which is a model.

**How it showed.** A changeover that would have retired the chain had been cancelled in between.

**Cause.** The abort of a retire was filed under the revision of the spec before it.

**Fix.** It is filed under its own change.

**Test.** `KeptRoom.N1723…`. It was seen to fail without the fix.
