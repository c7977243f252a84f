# N1985: `plan` called the rollback of a trial `unchanged`

**Found by** an independent tester, which is a model. Release 0.5.0 has it too.

**Cause.** A put of the committed spec needs no plan, so its dry run answered with the present status, which shows the spec on trial.

**Fix.** It answers with the committed spec at revision 0, as for any change.

**Test.** `test_n1985_*` in `tests/e2e/test_pruning.py` failed before the fix.
