# N249 and N240: a model that a join can spare passed its trial untried

**In 0.5.0.** Ended by [checklists](../checklist-facts.md): a model that gets no frame stays `untested`, and its trial stays open. The test is no longer marked. The rest of this page tells of 0.4.0.

**Found by** an independent tester that is a model, in the retest of [N240's first fix](n240-n245-n244-results-that-lack.md).

**How it showed.** A join with `min_inputs` got a new model on one input. If that model skipped every frame (N249), or was broken while its camera skipped (N240), `apply` exited 0, and every later result lacked the input.

**Cause.** A trial asked only whether a result lacked *something*. Three fixes had moved one threshold to and fro, since that cannot tell a new branch that is quiet from an old one that has fallen silent.

**Fix.** One rule, for each stage and not for each result (`carrier/stage_use.h`): a stage that takes an old one's place must have had a part in a result. A result now says which camera skipped, and whether a stage did.

| The stage has had no part, since | The trial |
|---|---|
| It is on a new branch, or does the old one's work where that ran | Does not need it. |
| Its camera skips | Waits, as a line's does. |
| It skips | Passes if the old one was quiet, fails if that never skipped, and otherwise waits. |
| It fails | Fails, if the old one worked. That now also holds while the join itself is quiet. |
| Its camera's program is away | Passes after its length. |

**Tests.** `WayBack` in `agent_test`, from `NorDoesItWhileTheModelsCameraSkips` on. That one has its 2 s of skips again.

**Cost.** Five spare bits of a parcel, which release 0.3.0 ignores.

**The rest of N240 (open).** The last row lets a broken model pass. Waiting there was tried. It mends the marked test, `OpenJoins.AModelWhoseCameraIsAwayPassesNoTrialUncalled`, and breaks six others, in which a sound
change never ends beside a spare camera that has died. That was N240's first form, and [N315](n315-dead-spare-camera.md). No rule can have both, since a model that is never called looks the same
whether it is sound or broken. It passes because the sink loses nothing by it: results lack that input as they did before, and say so.

**Limits.** A model that speaks rarely cannot replace one that has never skipped,
unless it speaks in its trial or the stage is new beside it. Every fourth camera has the same mark, so with more than four a trial can wait longer than it must.
