# N275: a sink counted on after its chain was retired

**Found by** the simulation: seed 60007525 of bf917283, which counted one cycle too many, and seed 160 of a3bfc72d with `--controllers 3 --with attached changeover timed_change`, which counted nine.

**Cause.** A timed spec is due from its instant, and its sinks count from then, whether or not the ledger has heard that it started. The ledger keeps the duties that have ended, for agents that
missed the news, but it kept only those that had started. An agent that came back after the retire found no end, and counted up to the time of its new table.

**Fix.** From feature version 3, the ledger also keeps the end of a duty that was only awaited.

**Test.** `ASpecThatWasDueAndNeverStartedIsAmongTheEndedDuties` in `repair_test`. Seed 160 passes. The other seed repeats only on its own build, where its trace shows the same steps.

**A wrong guess.** The trial just before the switch of seed 60007525 had nothing to do with it.
