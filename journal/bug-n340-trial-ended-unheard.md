# N340: a trial that a timed change ends unheard is counted as lost

**Found by** the simulation, with `--with attached changeover`: seed 2242 with `--controllers 3` and `program_dies`, and seed 857 with `--controllers 5`. It is **open**.

**How it shows.** An attached chain has a timed change, and is given another spec before that. The camera switches to it, and the controllers then have no majority until the timed change is due.
The sink counts the time in between as lost, though every frame had its result: 128 and 27 cycles in those seeds.

**Cause.** The trial has another sink, or is simulated, so the sink counts it only when the ledger says how it ended. The ledger makes the timed change before it reads the camera's report, drops the trial's grants,
and keeps the old duty up to the set time.

**No fix was tried.** The old duty would need a hole, or the ledger would have to end it at the trial's instant without knowing that the camera switched. The second would hide a real outage if it did not.

**Test.** `OpenCounts.N340…` in `agent_test` shows the case of another sink, and is expected to fail.
