# N1661: a prune went on though one successor had been revoked

**Found by** an independent tester, which is a model. The command called that chain `running`, and exited with 0.

**Cause.** It read again only the chains that it still waited for.

**Fix.** The prune names all new specs as conditions, by [the rule](../conditional-prunes.md). Before it reports, the command also reads each changed chain again that it has not seen in its last look.

**Test.** `test_n1661_*` in `tests/e2e/test_pruning.py` failed before the fix.

**Cost.** Up to one more read for each changed chain.
