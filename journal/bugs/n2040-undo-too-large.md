# N2040, open: the undo of a huge `apply` is refused as too large

**Found by** an independent tester, which is a model. It came with the fix of N1519, which is kept since that bug was worse.

**How it showed.** A plain `apply --undo` added 4,500 protected chains and altered one. Its undo got `too_large`, and changed nothing. A changeover that only retires them passes the limit.

**Cause.** An undo is one atomic call, and `fit_one_call` counts only chains and bytes.

No fix has been tried, and it has no marked test.
