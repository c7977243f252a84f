# N1559: a new host asked nobody for the state

Mended. Found by an independent tester, which is a model.

**Symptom.** A PLC's server died, and the plant named another that was already in use. The state began anew.

**Cause.** Only a process that was younger than the chain held an inquest.

**Fix.** Every keeper does, unless it has the newest states, or is installed by the very status that gives its sink a state.

**Test.** `HostedDescent.N1559*`.
