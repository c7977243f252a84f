# N1771: a second restore revived a revoked token

**Found by** an independent tester, which is a model, in a fix that was not released yet.

**How it showed.** A token was revoked after one restore. All controllers then lost their files, but not `replaced-1/`, and the backup was restored again.

**Cause.** Each took its newest replaced ledger for the last that had run, and vouched for the token.

**Fix.** A folder now says which epoch it made way for, and only that of the present epoch vouches.

**Test.** `test_new_epochs.test_n1771…`.
