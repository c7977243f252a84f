# N101: credentials that lock a process out were reloaded

**Found by** an independent tester that is a model, on 0.3.0. An agent took another authority's directory, and was `unreachable` within 15 s.

**Cause.** The new certificate was checked only against the new `ca.pem`.

**Fix.** A reload needs an authority in common with the old files, and the same secret.

**Test.** `GoOnWithTheOldFilesIfTheNewOnesAreAnotherClusters` in `tests/net/connection_test.cpp`.
