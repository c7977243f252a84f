# N237 (open): a chain is revoked while a fallback carries it that could not report its start

**Found by** an independent tester that is a model, in the retest of [N195](bug-n195-stranded-timed-change-revoked.md).

**How it showed.** The camera's agent lost the controllers while a protected timed change loaded. After the switch its edge node died. The fallback carried until the ledger dropped it, and the chain was revoked.

**Cause.** The ledger counts only a fallback that works, and one that waits for an agent does not.

**Not fixed.** The ledger cannot tell such a fallback from one that never reached its agents, so counting it would leave other chains neither running nor revoked. The sinks' counts could tell. That was not tried.

**Test.** `WaitingMove.N237AFallbackWhoseStartCannotBeReportedSavesItsChain`, which is expected to fail.
