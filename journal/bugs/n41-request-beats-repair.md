# N41: a request took the spare room while a reported failure was held back

**Found by** an independent tester that is a model.

**How it showed.** Soon after a stall of the controllers, a node died. A put of priority 0 took the only spare, and priority 9 was revoked.

**Cause.** Requests yielded only to chains that the ledger had as displaced, and the leader holds a first suspicion back for up to 226 ms.

**Fix.** Every controller hears the agents' reports. From a report until the ledger has the silence, or it ends, that controller proposes
nothing that takes room but repairs of outages. The same holds after its own stall, until the agents have answered.

**Tests.** `Offers.AReportedSilenceIsAnAlarmUntilTheLedgerHasItOrItEnds`.

**Cost and limits.** Puts, drains and new protection wait for the length of an alarm, and a put for up to 50 ms more. After a stall or a
start they wait for 0.3 to 0.9 s.
