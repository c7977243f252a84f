# N1812, open: named tokens stay suspended after a restore with a controller down

**Found by** an independent tester, which is a model. That is a cost of the fix of K6: the missing controller might know of a revocation. `token confirm` ends it.

**Why it stays.** A majority's word would do only if no disk had been lost or rolled back, and a restore is made when that has happened. The missing controller may then be the only one that knows.
Confirming without it would revive a token whose revocation a member still has, which is the worse mistake.

**Test.** Its script in `tests/known/finds/open.txt` is expected to fail.
