# N1537: a corrected interruption ended half made

**Found by.** An independent tester, which is a model.

**How it showed.** A changeover with `interrupt` was superseded by one that failed. One chain was left on the first one's spec and one on the original, and both changes said `aborted`.

**Cause.** The second change could be aborted, but the specs to which that should lead were gone.

**Fix.** A change that supersedes one with no way back has none either. If it fails, it stays on trial and needs attention.

**Test.** `Interruption.N1537…`. It was seen to fail without the fix.

**What went wrong on the way.** The report proposed to commit the first change. That would commit untried programs with no word from an operator.

**Cost.** The correction cannot be cancelled, even if it has no `interrupt`. Its answer says so. While it is preparing, an interrupted chain still runs the spec of the change that says `aborted`. That change therefore lists it in `left`, which a second test demands, and which failed before.
