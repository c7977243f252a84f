# N1711, open: `plan --at` hides the end of a timed change

**Found by** an independent tester, which is a model. It says "unchanged" where `apply` ends that change. `effect_of` misses the removal. Nothing has been tried.

**Test.** Its script in `tests/known/finds/open.txt` is expected to fail.
