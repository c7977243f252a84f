# N1555: a restore revived a retired state

Mended. Found by an independent tester, which is a model.

**Symptom.** After a backup a chain was retired and put again, and its sink's agent restarted. The restore brought back the state that the retire had ended, with no `state_reset`.

**Cause.** The restored ledger named the earlier life, whose witness still remembered its state.

**Fix.** That of [N1554](n1554-restore-brings-old-state.md). The state begins anew, and the sink is told.

**Test.** `Descent.N1555*`.
