# N2091: a timed spec that was set while its chain was revoked lost the state

**Found by** an independent tester, which is a model.

**How it showed.** The spec had a smaller `state_bytes`, and needed no `interrupt`. The chain was readmitted, and at the time its state began anew.

**Cause.** The ledger tested a switch for harm only if the old spec had a place. But a state outlasts a revocation.

**Fix.** A timed spec is tested against any committed spec that is not retired, and so is a put against its chain's timed spec. We first did so only for one that had made states, and a tester then set the change before the first frame.

**Tests.** `TimedStates.N2091*`.

**Left.** Without a grant the old phase is not known, so frames that overtake at that switch are not foreseen.
