# N2120: after a restore, revoking an agent's key did not shut it out

**Found by** an independent tester, which is a model.

**How it showed.** An agent had no management network across a restore or a `recover`, and its key was then revoked. Its node stayed `unreachable`, and its camera went on driving the PLC.

**Cause.** Neighbours ignore what a restored ledger knows of an agent, since that may have a newer key and address. Only its own registration ended that, and a revoked key cannot register.

**Fix.** It also ends when the key is revoked and the node is no longer well. By then the roll call is over, and the agent has had its time to show another key. The controller then sends the neighbours their slices again, so agents need no change.

**Test.** `Feeds.N2120ARevokedKeyFromBeforeARestoreCountsOnceItsAgentStaysAway`. The tester's script passes, with a restore and with `recover`.

**Cost.** An agent is shut out though it has been renewed, if the backup has its revoked old key and it reaches no controller after the restore. Nothing tells it from a thief.

If the backup has an older key than the one that is revoked, `certificate revoke` [names that key](n404-n406-keys.md), which must be revoked too.
