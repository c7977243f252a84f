# N1765: a frame that is lost just after a cancel is told to nobody

**Open.** It is of N1350's kind.

**Found by** the simulation in CI.

**How it showed.** A change was cancelled 116 ms before its instant. A lossy link lost the camera's next frame, and the PLC heard neither a result nor a cause.

**Cause,** from the trace and from reading. The cancel orders a pause, which the source leaves out if it hears in time. The sink's forecast expects no frame in that pause.

**Why it stays.** The sink cannot tell whether the source has heard in time. To expect a frame anyway would tell a PLC `lost` for cycles that had none. The source's confirmation would have to reach the sink, which is a new message and has not been tried.

**Test.** Seed 91 of the passive set is listed in `tests/simulation/open_seeds.cpp`.
