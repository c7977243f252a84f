# N316: with a dormant old spec, a broken model before a join passed its trial

**In 0.5.0.** N355 is ended by [checklists](../checklist-facts.md): only changed programs are tried. Test: `ATrialWaitsForNoUnchangedModelWhoseCameraSkipsThoughTheOldPathIsDrained`. The rest of this page tells of 0.4.0.

**Found by** an independent tester that is a model, in the retest of the [dormant way back](n167-restart-passes-trial.md). It showed before that fix too.

**How it showed.** The cameras' programs were off, a model before a join with `min_inputs` was replaced by a broken one, and the old node was drained. The chain then ran, and every result lacked that input.

**Cause.** A result that lacks an input counted against a trial only if the old grant's results had it. With no old grant the sink's agent has nothing to compare with.

**Fix.** Then every stage counts as changed: each must have answered once, if only by a skip, unless its camera stays away. One that fails takes the spec back.
It had been feared that a camera which fails anyway would take back a sound spec. It does not, since a result tells a camera's failure from a stage's.

**Tests.** `DormantJoin` in `agent_test`. Two of its five cases fail without the fix.

**Cost.** Such a trial also waits for an unchanged model whose camera skips, or whose gate does (N355, which a retester found). It ends with the first frame that reaches that model. To pass it uncalled would let
a broken one pass too, since the sink's agent does not know which model has changed. `DormantJoin` has a test of that wait, which is expected to fail. Such a trial fails beside a model that was broken under the old spec too; a second put then passes, since the old spec has run again.

**What is left.** A new grant that is itself without a camera or a sink is not held to this, since it lacks inputs by no fault of its spec.
