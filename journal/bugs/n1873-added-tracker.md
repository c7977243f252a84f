# N1873: a tracker that was added again went on from an old state

**Found by** an independent tester, which is a model.

**How it showed.** A graph's tracker and its sink were left out for a while, and added again. It went on from its old state, with no `state_reset`.

**Cause.** A stage takes up the identity that it had in a former spec, so that putting a spec back after a failed interruption costs no state. Whether that state has ended was left to its keeper, which ends it at the first result of another spec. A sink that is left out hears none.

**Fix.** Once a committed spec runs without a sink, the ledger marks the former states of that sink as ended. A stage that comes back gets a new identity.

**Test.** `StateNaming.N1873*`.
