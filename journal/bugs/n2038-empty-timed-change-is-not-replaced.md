# N2038, open: a correction does not replace a timed change with no members

**Found by** an independent tester, which is a model. It came with the fix of N1872, which is kept since that bug was worse.

**How it showed.** Two changes were then set. After the real one was cancelled, the other still took a put back.

**Cause.** `mark_superseded` finds changes only through their members.

No fix has been tried, and it has no marked test.
