# N215: copied grants kept a standby on a switch that had a way around

**Found by** an independent tester that is a model, while it tried the fix of [N176](n176-standby-shares-a-switch.md). Release 0.3.0 has it too.

**How it showed.** A timed put let a chain with a standby use more nodes, or a put supplied its saved grants. Both grants stayed on one switch, the status lacked nothing, and the switch's death cost 7 to 9 cycles.

**Cause.** Only an edit asked whether the two share a part with a way around. A copy needed only edge nodes of its own.

**Fix.** Such a copy for a live chain is dropped if the empty plant has a pair that is apart ([N235](n235-saved-standbys-dropped.md)), and the pair is planned afresh. A chain's own unmarked pair still passes for a spec with the same nodes, since a plan would find no better.

**Test.** `Copies.OfAStandbyThatGainsAWayAroundArePlannedAfresh`.

**Cost.** Such a put needs room for a move.
