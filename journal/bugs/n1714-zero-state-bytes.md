# N1714: a state was given up with no `interrupt`

**Found by.** An independent tester, which is a model.

**How it showed.** `state_bytes` went from 64 to 0 with the same program, though 1 is refused. After a cancel the state began anew.

**Cause.** Only the new spec's stages with state were checked.

**Fix.** A stage that keeps its program and gives up its state needs `interrupt` too.

**Test.** `Evidence.N1714…`. It was seen to fail without the fix.
