# U37: two ways of asking about a plant could disagree

An earlier tester left this as a lead. Tests written from the code showed two of its three cases.

**How it showed.** After a graph had lost a sink, `what-if --all` said that the loss of that sink, or of its camera, would reduce the graph. `what-if DEVICE` rightly said nothing.

**Cause.** The sweep does not rehearse a device's failure, but works it out from the specs.

**Fix.** It rehearses the devices of chains that lack an end or are displaced.

**Test.** `Forecasts.OfAllPartsAndOfOneDeviceAgreeAfterAFailure`.

**Cost.** Two more rehearsals for each such device.

**The second case.** An added link can give a protected chain a way around that is too slow. `plant --dry-run` then breaks no grant, which is true: the chain runs on, with `protection_missing`.
`plan --plant` said that it had no place, which is true only of a new cluster. A chain that finds no other place now keeps its grants there too, if all that they lack is protection against parts that had no way around.
`AChainThatGainsAWayAroundKeepsItsGrantsInAPlanAsInADryRun` shows it. One try with timed changes showed no disagreement.
