# N1110: two hosts served one device

**Found by** the simulation, and again on bridges by an independent tester, which is a model.

**How it showed.** A PLC's host had no management cable, and a repair gave the PLC to its other host. The PLC then heard of every frame twice.

**Cause.** Only a controller could tell a host that its stint had ended.

**Fix.** [The hosts' pact](../host-pact.md).

**Test.** `FormerHost.StopsServingTheDevicesThoughItHearsNobody` and `OneHost.AHostThatHearsNeitherIsSilentBeforeItsSuccessorBegins` failed before. `HostPact/EveryCut.*` checks the design.

**Cost.** A repair from a dead host takes about half a second longer, and a host that hears nobody falls silent. The pact's page has the rest.
