# N1905: a chain was revoked by the new proof before the upgrade was finished

**Found by** an independent tester, which is a model.

**How it showed.** It took a change of the plant in the log since the last snapshot.

**Cause.** Such an entry makes the leader look for overbooked grants, and that look also used the new proofs.

**Fix.** Below feature version 5, only what overbooks is taken away.

**Test.** `UnsoundLedger.N1905*`.
