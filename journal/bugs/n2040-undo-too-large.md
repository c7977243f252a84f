# N2040: the undo of a huge `apply` is refused as too large

**Found by** an independent tester, which is a model. It came with the fix of N1519, which is kept since that bug was worse.

**How it showed.** A plain `apply --undo` added 4,500 protected chains and altered one. Its undo got `too_large`, and changed nothing. A changeover that only retires them passes the limit.

**Cause.** An undo is one atomic call, and `fit_one_call` counts only chains and bytes.

**Fix.** An undo file is marked as one. If the controllers find it too large, `apply` and `plan` take its changes one by one, and say so, as beyond 10,000 chains. The limit now holds for retires alone too, and a prune that meets it goes in halves.

**Options.** The command cannot count the slots when it writes the file, since they depend on all chains at the time of the undo. Without a mark, a saved plan would have been split too.

**Test.** `TooLargeForOneDecision` in `tests/e2e/test_undo_files.py`. Both failed without the fix.

**Cost.** Such an undo is not all or nothing, unless `--atomic` asks for that and gets the refusal. The command of 0.5.0 does not read a file with the mark.
