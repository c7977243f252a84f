# N237: a chain was revoked while a fallback carried it that could not report its start

**Found by** an independent tester that is a model, in the retest of [N195](n195-stranded-timed-change-revoked.md).

**How it showed.** The camera's agent lost the controllers while a protected timed change loaded. After the switch its edge node died. The fallback carried until the ledger dropped it, and the chain was revoked.

**Cause.** The ledger counts only a fallback that works, and one that waits for an agent does not.

**Fix.** If an agent that is out of touch keeps both a grant and a fallback around its failure from being reported, the grant counts as stranded, and not as failed. The chain keeps both, as it keeps any
grant that may be running, and the fallback becomes its grant once the agent is back.

**Test.** `WaitingMove.AFallbackWhoseStartCannotBeReportedSavesItsChain`.

**Cost.** The ledger cannot tell whether that fallback carries, so the chain says `displaced` for as long as the agent is away.
