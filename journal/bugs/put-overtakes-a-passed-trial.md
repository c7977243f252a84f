# A put took back a trial that had passed during a pause of the controllers

**Found by** the simulation, as seed 1616 of the mix on three controllers.

**How it showed.** A timed change gave good results while all controllers were paused. When they woke, a put that had been waiting took it back as having had no frame.

**Cause.** A put waits a second for a trial's end to be reported. That second included the pause, and the time afterwards in which reports are not believed (K42).

**Fix.** The second begins again after a controller's own stall, and after an alarm.

**Test.** Only that seed, which any other change may lead elsewhere.

**Cost.** While alarms follow each other within a second, a put waits behind a trial that has no frames.
