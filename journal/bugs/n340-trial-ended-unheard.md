# N340: a trial that a timed change ends unheard is counted as lost

**In 0.5.0.** Ended: a duty passes with the frames, and waits for no verdict. The test is `CountsOfChanges.ATrialAtAnotherSinkIsNoLossThoughATimedChangeEndsItUnheard`. The rest of this page tells of 0.4.0.

**Found by** the simulation, with `--with attached changeover`: seed 2242 with `--controllers 3` and `program_dies`, and seed 857 with `--controllers 5`. It is **open**.

**How it shows.** An attached chain has a timed change, and is given another spec before that. The camera switches to it, and the controllers then have no majority until the timed change is due.
The sink counts the time in between as lost, though every frame had its result: 128 and 27 cycles in those seeds.

**Cause.** The trial has another sink, or is simulated, so the sink counts it only when the ledger says how it ended. The ledger makes the timed change before it reads the camera's report, drops the trial's grants,
and keeps the old duty up to the set time.

**What did not work.** Two changes of the sink were built and run in the rig.

1. It left out the misses after the instant at which the old grant's terms said that it stops. That changed nothing, since the ledger takes the instant back before it ends the duty.
2. It remembered that instant, and left out the misses from there to the duty's end. The test's count of lost cycles fell to 0. But it did the same for a trial whose model was broken, and for one whose frames were all lost:
   263 cycles of a real outage were then counted nowhere. And seed 857 still failed. Seed 2242 no longer shows the bug either way.

The old sink sees the same in all three cases, so it cannot tell them apart by itself. The ledger would have to keep the trial until it has heard how that ended, and give the old duty a hole. That was not tried.

**Test.** `OpenCounts.N340…` in `agent_test` shows the case of another sink, and is expected to fail.
