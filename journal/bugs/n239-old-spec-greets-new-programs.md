# N239: programs that came back first got the spec that had been replaced

**Found by** an independent tester that is a model, in the retest of [N167](n167-restart-passes-trial.md), whose fix caused it.

**How it showed.** The camera's and the PLC's programs were stopped, a spec with a new format was put, and their new versions were started. They got one turn or result of the old spec,
and raised an exception.

**Cause.** N167's fix keeps the old grant as a way back. But a trial began only once the ends were there, so the old grant had the turns until the trial's first instant.

**Fix.** If both specs have the same ends, and one is away, the trial begins at once. The old grant is held and releases nothing, as after a timed change. If the ends differ, the old spec still has the first turns.

**Not chosen.** The tester proposed to let the old grant go in that case. A broken model that is put on a stopped line would then have had no way back.

**Test.** `RestartOfAnEnd.FindsTheSpecThatWasPutMeanwhile`, seen to fail without the fix. The tester's script passes in both its forms.
