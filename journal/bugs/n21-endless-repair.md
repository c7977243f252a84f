# N21: a run far past the deadline made a repair endless

**Found by** an independent tester (a model).

**How it showed.** A supplied grant had a spare run an hour late. When its standby's cable failed, no chain was repaired any more.

**Cause.** That run makes the gap too long to count as survived, and `Protector::run` added fallbacks until nothing was missing. Each shared the last one's slots, so each fitted.

**Fix.** The loop ends when a fallback has not helped, and the chain then moves as a whole. A supplied run must end within twice the deadline and a period.
The deadline itself would be too tight: a fallback that starts late, and a grant whose deadline was shortened, have spare runs past it.

**Tests.** `Protector.StopsIfNoFallbackWouldHelp`, `SuppliedGrants.AreBoundedBeforeTheyAreBooked`. The tester's script needed the odd grant to be taken, and now also accepts that it is passed over.

**Cost.** None.
