# N189: a graph never got a sink back while its move waited

**Found by** an independent tester that is a model, in the retest of [N34](n34-old-spec-not-repaired.md), whose fix had caused it.

**How it showed.** A sink's cable was out for 2 s while a move loaded for 30 s. The sink got nothing until the move was made, and the status had no `without`.

**Cause.** The spec that had the frames could now be pruned, but had no need to grow again. And the status told of the new spec's grants, which carried nothing.

**Fix.** During a slow move the earlier spec gets its ends back, before the new spec gets its own. `without`, `degraded` and `unheard` tell of the spec that has the frames.

**Test.** `GraphTest.SaysWhichSinkItLacksAndTakesItBackWhileAMoveWaits`.
