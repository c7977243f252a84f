# N3: a restore cut working links

**Found by** an independent tester that is a model.

**How it showed.** After a restore with running agents, healthy chains lost cycles. If one agent was 2 s late, its node failed and its chain was revoked.

**Cause.** The backup holds each agent's address and key of its day. The first slice handed them out, and agents dropped working channels for dead ones.

**Fix.** A new epoch marks every address as inherited, until its agent registers again. An agent takes an inherited address only for a link for
which it has none.

**Tests.** `Restore.AnAddressFromTheBackupDoesNotReplaceOneThatWorks`, `Feeds.AnAddressFromBeforeARestoreIsMarkedUntilItsAgentIsBack`.

**Not chosen.** Emptying the addresses also drops the channel, and takes from a restarted agent what after `recover` is the right address.

**Cost.** A field in the ledger's head and one in the slice. Each agent makes one log entry after a restore. An agent of 0.3.0 ignores the mark.
