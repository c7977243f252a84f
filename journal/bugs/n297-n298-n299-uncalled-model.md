# N297, N298, N299: a trial judged a model that had not been called

**Found by** an independent tester that is a model, in the retest of [N249's fix](n249-n240-spared-stage-untried.md). N299 came with that fix.

**How it showed.** A join could spare a model. While a stage before it skipped, a broken one passed its trial (N297), or a sound one was taken back (N299). While its camera skipped, one late turn of that passed a broken one (N298).

**Cause.** A result said that a stage had skipped, but not which, so a model behind a quiet gate seemed quiet itself. And one frame that a camera had missed counted as that camera being away.

**Fix.** A result's stages now include those that made something for a stage that skipped, so the sink can tell which one was called last. A stage that was not called decides nothing, until its camera has failed for a trial's length with no skip.

**Tests.** `BehindAGate` and `WayBack.NorByOneTurnThatItsSkippingCameraMisses` in `agent_test`.

**Cost.** The fix brought [N315](n315-dead-spare-camera.md).
