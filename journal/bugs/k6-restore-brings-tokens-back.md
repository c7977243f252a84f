# K6: a restore brought revoked tokens back

**Found by** reading; the manual warned of it.

**Cause.** The backup's tokens and revoked keys replaced the present ones.

**Fix.** `init --backup --replace` reads the ledger that it replaces. It keeps that ledger's revoked keys, and drops each token whose revocation is
in that ledger's history and not in the backup's. Those entries go into the restored history, for the next restore. Where the history no longer
reaches back to a token's creation, a token that the replaced ledger lacks is dropped.

**Test.** `test_new_epochs.test_revocations_outlive_any_number_of_restores`.

**A wrong guess.** Dropping every token that the replaced ledger lacks loses good ones when too early a backup is restored first, and then the right one.

**Left.** An empty or unreadable directory knows no revocations, and `init` then says so. One of a member that was down knows only the earlier ones.
