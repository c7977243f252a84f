# N1716: a committed changeover undid its own edit

**Found by.** An independent tester, which is a model.

**How it showed.** An open changeover with an edit was sent again, with `interrupt` for another chain. It was committed with the old priority.

**Cause.** The second change was committed at once, so the edit could not pass to it, and was undone.

**Fix.** A change to which any put passes is opened.

**Test.** `KeptRoom.N1716…`. It was seen to fail without the fix.
