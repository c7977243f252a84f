# N1687: `retire -f` passed over a listed chain whose node was gone

**Found by** an independent tester, which is a model. It said "Done: no changes".

**Cause.** Chains that cannot be put were left out when the file was read. So were those that said `retiring`.

**Fix.** The reader keeps their ids, and `retire` takes them.

**Test.** `test_n1687_*` in `tests/e2e/test_own_records.py` failed before the fix.
