# N2781: a regrown graph and its standby gave one camera two hosts

**Found by** a fresh seed of the simulation, as a ledger that failed its audit.

**Cause.** A graph had lost a camera, and got it back in two steps. The second plan kept the camera's host from the first, and the standby's search chose another. Plans that may lack some ends were not checked as a whole.

**Fix.** Such a pair is now checked for its hosts and pacers. If it fails, the graph is planned alone, and gets its standby afterwards.

**Test.** `simulation.regrown_standby`, which is that seed.
