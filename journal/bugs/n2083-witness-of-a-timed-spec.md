# N2083: a dead server that only a timed spec named cost the state

**Found by** an independent tester, which is a model.

**How it showed.** A change for an hour later put the tracker on a server that was then switched off. The sink's machine lost power, and the state began anew, though the tracker's node had it.

**Cause.** The ledger listed that server as a witness from when the change was set. Being silent, it might have hidden a newer state.

**Fix.** Its stay begins shortly before the change's time, and an inquest before then leaves it out. It is still listed in advance, since the change is made without controllers too.

**Tests.** `TimedStates.N2083*`. The second passed before, and guards that last case.
