# N1761: a host that had been silent told of old cycles out of order

**Found by** the simulation, once it no longer excused a host that was out of touch.

**How it showed.** A PLC's host was deaf while its chain was retired and put on the other host. When it heard again, it told the PLC `no_grant` for cycles that were older than the results which the PLC had had.

**Cause.** The chain's stints had begun anew. What lies before the first stint is any host's, with no time by which it must be told.

**Fix.** A host that has stalled or been silent serves none of that once another's first stint has begun.

**Test.** `HostPact.AHostThatHasBeenSilentTellsNothingFromBeforeAnothersFirstStint`. Only the seed was run before the fix.

**Cost.** Those cycles are told to nobody.
