# N1557: an interrupting changeover wiped the state

**Found by.** An independent tester, which is a model.

**How it showed.** `apply --atomic --interrupt` with the same program and sink reset a tracker. So did the undo after a failed `--interrupt`.

**Cause.** The changeover stops the chain in one revision and puts it in the next. The second saw a `retired` status, and inferred a new life.

**Fix.** The request says whether a new life begins: only if the chain was gone before it, or if it retires the chain itself.

**Test.** `Interruption.N1557…`. It was seen to fail without the fix.
