# N308, N311, N312: three neighbours of the fixes of N249 and N67

**Found by** an independent tester that is a model, in their retest. N308 came with [N249's fix](n249-n240-spared-stage-untried.md), and was never released.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| N308 | In an unfinished upgrade, a model that only skips stayed on trial, and no put could replace it. | Agents waited for a stage at any feature version, but a put replaces a waiting trial only from version 3. | They wait only from version 3. Before that a trial passes as in release 0.3.0. |
| N311 | A drain handed a join's input to a broken copy of its model, while that camera skipped. | Only a new spec's stages were tried one by one. | So are a move's, while the old grant's results are sound. A repair never waits. |
| N312 | A new graph whose cameras all failed was still `running`, if they were in two agents. | A controller merged one's report with the other's from before the trial. | A report of the trial drops those. |

**Tests.** `WayBack.NoTrialWaitsForAStageWhileNoPutCouldReplaceIt` and `NorWhileThatModelsCameraSkips` in `agent_test`, and `Feeds.ANewGraphStartsOnlyOnceOneOfItsSourcesHasHadAFrame` in `feed_test`.

**Cost.** A graph's stage that has worked now leaves its node only once its camera has sent a frame, as a line's does. So `make_room` can be refused for it (N181).
