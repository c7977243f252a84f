# N1664: a prune did not wait for a simulated successor to run

**Found by** an independent tester, which is a model. Its node failed while it loaded, and the line had no chain.

**Cause.** Both the command and the ledger counted only attached chains as successors.

**Fix.** The command marks and awaits every chain that it adds. A changeover that retires and has a marked put stays open until that runs, so it can be aborted.

**Test.** `test_n1664_*` in `tests/e2e/test_pruning.py` failed before the fix.

**Cost.** With something to prune, `--no-wait` waits for new simulated chains to load. Changeovers without the mark are committed at once as before.

**A prune that has to be committed at once** ([N1863](n1863-room-of-a-pruned-timed-spec.md)) has no way back in the ledger. As after an interruption, `apply` now waits for the successors, and puts the old specs again if one is revoked. The two `test_n1664_*put_back*` failed before that.

**What is left.** If no `apply` waits any more, nobody puts it back, as `tests/known/test_open_commands.py` shows. The ledger would have to keep a timed spec's old room through an abort, which was not built.
During an upgrade only a fresh read guards a prune. A leader of 0.5.0 knows no condition but the revision of the whole ledger, which a busy plant would never meet.
