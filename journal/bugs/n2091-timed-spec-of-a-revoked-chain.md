# N2091: a timed spec that was set while its chain was revoked lost the state

**Found by** an independent tester, which is a model.

**How it showed.** The spec had a smaller `state_bytes`, and needed no `interrupt`. The chain was readmitted, and at the time its state began anew.

**Cause.** The ledger tested a switch for harm only if the old spec had a place. But a state outlasts a revocation.

**Fix.** A timed spec is tested against a revoked spec that has made states, and so is a put against its chain's timed spec.

**Test.** `TimedStates.N2091*`.

**Left.** Without a grant the old phase is not known, so frames that overtake at that switch are not foreseen.
