# N2841: a host that came back told a PLC of instances that another host had served

**How it showed.** In `simulation --seed 7416 --controllers 3 --mix --passive --triggers --with attached`, a sink heard causes for more than a second of old instances, after its other host had told it of the same and later ones.

**Cause.** The PLC's host was deaf for 2 s. A repair gave the PLC to another host, and a change then gave the chain another sink, so the ledger dropped that end's stints. The first host came back to a table without them. It keeps its own list of such an end, to tell of the last frames, and that list knew of no successor. The table counted as a controller's answer, so the host was sure again, and caught up. The other host's word came 90 ms later.

**Fix.** If a table drops an end of which the host was unsure, a controller's answers no longer count for that end. Only the other hosts can make it sure, and their answer has the stints. The same rule holds while a chain awaits its repair. If the other host is dead, the sink hears no more of that chain from this one.

**Not chosen.** The ledger could keep the stints of a former end for 10 s. That changes stored state, and leaves the same hole after a longer absence.

**Test.** `HostPact.N2841ATableThatLacksAnEndDoesNotMakeAHostSureOfItAgain`.
