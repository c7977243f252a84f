# K12: a sink counted results that it had got as lost

The simulation found it. A line became a graph whose spare camera was cut off for a second, and the sink counted 52 cycles as lost.

**Cause.** The ledger dates a switch by the last camera, so the old spec was due until then. The new spec's results from before that were in no count.

**Fix.** A trial's frames from before its own duty count for the spec that was due, as those of a trial that is taken back already did.

**Test.** `TrialThatPasses.ItsResultsFromBeforeItsDutyCountAsTheyCame` in `agent_test`.

**Not chosen.** Dating the switch by the old spec's cameras fails when one of those is the late one, and the first camera's date is wrong for a sink
that has the last one's results.
