# N1354: a chain's counts vanished while its old spec had no grant

**Found by** seed 140004729 of the simulation, with five controllers.

**How it showed.** After all controllers had restarted, a chain went from 3 of 10 cycles to 0 of 0, though every agent was heard.

**Cause.** A controller takes a new row only from an agent at which the chain ends. It went by the status's spec and the grants. Here a spec with another sink was waiting, and the old one had lost its grants.

**Fix.** It goes by the specs of all versions.

**Test.** `OwnRows.ASpecThatHasLostItsGrantsIsCountedWhileOneWithAnotherSinkWaits`.
