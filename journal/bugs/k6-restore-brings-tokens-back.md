# K6: a restore brought revoked tokens back

**Found by** reading; the manual warned of it.

**Cause.** The backup's tokens and revoked keys replaced the present ones.

**Fix.** `init --backup --replace` reads the ledger that it replaces. It keeps that ledger's revoked keys, and drops each token whose revocation is
in that ledger's history and not in the backup's. Those entries go into the restored history, for the next restore. Where the history no longer
reaches back to a token's creation, a token that the replaced ledger lacks is dropped.

**Test.** `test_new_epochs.test_revocations_outlive_any_number_of_restores`.

**A wrong guess.** Dropping every token that the replaced ledger lacks loses good ones when too early a backup is restored first, and then the right one.

## The rest, in 0.6.0 (W9)

An empty directory knew no revocations, and that of a member that had been down knew only the earlier ones.

**Fix.** A restore suspends every named token. Each controller reads the ledgers that it has set aside, revokes again what they had revoked, and then vouches for the tokens
that were in force there. A confirmed revocation is in a majority's logs, so the leader confirms a token once all have spoken and a majority vouches. Any other waits for `token confirm`.

A suspended token is stored with a mark before its hash. That needs no new field, so it also protects backups of earlier releases, and a controller of 0.5.0 turns the token away too.

**Tests.** `test_new_epochs.test_k6_*`.

**Not chosen.** Letting each member only propose its revocations leaves a moment in which a stolen admin token can make itself another.

**Cost.** Named tokens get 503 for a moment after each restore. After one on fresh machines, or from one controller to three, an admin must confirm each. There is a new call, a field in the controllers' pings, and a file `access` in each `replaced-N/`.

**Left.** A key whose revocation no controller's disk has any more is valid again. So is all that was revoked since an upgrade if one goes back, since the old release does that. Clients do not learn of revoked controllers.

**Why each of the three stays.**

| Rest | Why no fix is possible |
|---|---|
| A revocation that no disk has | The backup is older than it, so nothing that is left knows of it. Tokens are suspended for that reason. Suspending all certificates would lock out the controllers that must confirm them. |
| Going back | The program that then runs is the old release's, which we cannot change. |
| A client and a revoked controller | A client that reaches only the thief hears only the thief. It must be told by a file that somebody copies to it. A new `ca.pem` is such a file, and a list of revoked keys would have to be copied in the same way. |
