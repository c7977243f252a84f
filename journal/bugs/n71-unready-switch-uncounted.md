# N71: an outage after a timed switch was not counted

**In 0.5.0.** Ended: a timed spec has a duty from its instant, with or without a grant. The test is no longer marked. The rest of this page tells of 0.4.0.

An independent tester that is a model found it. After a switch to a grant that was not ready, nothing flowed, and the counts stood still at 100% on
time.

**Cause.** The switch ends the old duty, and the ledger makes the next one only when a grant has started.

**Fix.** The feed tells the sinks of the *awaited* duty of a chain that is due from an instant and has none yet. The real duty then repeats it. The
ledger decides nothing new.

**Test.** `SimulatedChanges.TheCyclesAfterATimedSwitchAreDueThoughItsGrantNeverStarts` in `agent_test`. The simulation's upper bound on counts now includes
those cycles.

**What is left.** If the reserved grants are lost altogether, the ledger keeps no instant, so the time until the repair or the revocation is still
left out. `OpenSwitches` in `agent_test` has a test of that, which is expected to fail.
An attached chain that goes on trial at such a switch keeps its old duty, so its cycles are counted only when the trial has ended.
