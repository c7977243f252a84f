# N1539: a timed changeover left out an edited chain

**Found by.** An independent tester, which is a model.

**How it showed.** A timed changeover asked for the spec that an open edit had given a chain. The chain was left out, and the edit was undone at the time.

**Cause.** An open change was recognised by its new generation, which an edit does not have.

**Fix.** A timed put counts as met only if no end of an immediate change can take that spec away.

**Test.** `Changes.N1539…`. It was seen to fail without the fix.
