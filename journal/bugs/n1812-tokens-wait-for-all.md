# N1812, open: named tokens stay suspended after a restore with a controller down

**Found by** an independent tester, which is a model. That is a cost of the fix of K6: the missing controller might know of a revocation. `token confirm` ends it.

**Test.** Its script in `tests/known/finds/open.txt` is expected to fail.
