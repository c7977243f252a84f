# N67: a spec that gave no sink a result passed its trial

**In 0.5.0.** Ended by [checklists](../checklist-facts.md): an unchanged camera is not tried. Tests: `Checklists.AnUnchangedCameraThatFailsBetweenItsSkipsKeepsNoChangeFromAnotherSink` and `AGraphWhoseCamerasAllFailDoesNotRun`. The rest of this page tells of 0.4.0.

An independent tester that is a model found it. A graph with two sinks kept a new spec in which every frame of its only camera was too large.

**Cause.** With several sinks, any failure of a source or a sink counted as flowing, so that one bad camera could not hold up the others.

**Fix.** A failing source is excused only if the graph's shape lets another sink do without it. A source or a sink that is attached and fails is also
excused only if that sink got no results from the old grants either.

**Test.** `Proofs.ASpecThatGivesNoneOfItsSinksAResultIsTakenBack` in `agent_test`.

**The rest.** No agent knows what another's sinks get, so a *first* spec whose independent branches all failed at their cameras was still called `running`. A source's report of the start now says if none of its
agent's cameras has had a frame. While all say so, a controller ends the trial as failed, and the graph stays `admitted`. `WayBack.TheAgentOfCamerasThatAllFailSaysSo` in `agent_test` and
`Feeds.ANewGraphStartsOnlyOnceOneOfItsSourcesHasHadAFrame` in `feed_test` show the two halves.
