# N1332: a new sink forgot its state at the end of the change

Mended. Found by seed 101 of `--states --with attached`, once the witnesses had changed its course.

**Symptom.** Just after a timed change to another sink, the new state began anew a second time, and a frame was lost on a healthy path.

**Cause.** The old spec had been given a grant after the new one. When that brought a result to the old sink, the new keeper heard of a grant that it had never had, and took itself for replaced ([N1042](n1042-old-state-comes-back.md)).

**Fix.** A keeper asks that only when it begins to keep: in a new process, or when its sink has had no state for a while.

**Test.** `Keeper.KeepsItsStatesWhileAGrantToAnotherSinkBringsResults`.
