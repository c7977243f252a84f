# N36: a stranded move kept its chain from being repaired or revoked

**Found by** an independent tester that is a model.

**How it showed.** A move was admitted just after an agent had lost the controllers. The chain said `displaced` with every cycle on time,
and stayed so when its node died.

**Cause.** No verdict ever comes on a grant that only waits for an agent, so the need was never final.

**Fix.** A move's lost path is a need of its own, which does not displace the chain. A stranded one is placed elsewhere, or taken back after
1.5 s and its start-up. This fix also made a stranded grant final wherever cycles were due. That was wrong, and is [undone](n195-stranded-timed-change-revoked.md).

**Tests.** `WaitingMove.OneThatIsStranded*`.

**Cost and limits.** A new chain that has never run still waits for its agent without limit: no failure has touched it, and no cycle is due.
