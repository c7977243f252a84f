# N2038: a correction does not replace a timed change with no members

**Found by** an independent tester, which is a model. It came with the fix of N1872, which is kept since that bug was worse.

**How it showed.** Two changes were then set. After the real one was cancelled, the other still took a put back.

**Cause.** `mark_superseded` finds changes only through their members.

**Fix.** A request for the same time supersedes such a change if it names one of its chains, and inherits the others. One that only repeats it still gets its id.

**Test.** `Changes.N2038…` in `tests/changes/outcomes_test.cpp`.

**Cost.** Two clients that name one chain for one time now share a change, as they always did where the chain was a member.
