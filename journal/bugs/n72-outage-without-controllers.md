# N72: an outage was not counted while the controllers were down

**In 0.5.0.** What was left is now shown as `unobserved`, beside the counts. Calling it lost would blame every planned stop. Test: `Counting.ThoseThatNobodyWatchedAreShownAsUnobserved`. The rest of this page tells of 0.4.0.

An independent tester that is a model found it. A sink's agent was restarted while all controllers were down. It waited 8 s for a table, and no miss
was shown.

**Cause.** A process that was replaced with no verdict in between was taken to have missed nothing, as after `down` and `up`.

**Fix.** An agent tells how long it has waited for its first table. If that is over 3 s, the cycles of that wait count as lost.

**Test.** `Counting.ASinkLosesTheCyclesForWhichItsNewProcessWaitedForTheControllers` in `delivery_test`.

**What is left.** No controller knows when the old process died, so the cycles before the new one's start are counted neither way. So is a shorter
wait. `Counting.ItAlsoLosesThoseBeforeThatProcessBegan` is expected to fail.
