# N333: a trial ended before the camera's first turn

**In 0.5.0.** Ended by [checklists](../checklist-facts.md): a program that has had no turn cannot fail. The test is no longer marked. The rest of this page tells of 0.4.0.

**Found by** an independent tester that is a model. Release 0.3.0 has the second half too.

**How it showed.** A line with a period of 1 s was retired and put again with one of 50 ms. A sound spec was taken back, and a broken one was called `running`.

**Cause.** The camera had had its turn a whole old period ahead, so its agent put the switch off by up to 2 s. But it probed at once, and the sink times a trial by the probes. When the trial had failed,
the agent took its own late switch for a set time, before which a ready path is all that can be reported.

**Fix.** A camera's agent sends no probe of a trial until it has switched. Only an instant that the ledger has named counts as a set time.

**Tests.** `PutAgain` in `agent_test`.

**What is left.** The PLC hears `lost` until the switch. The trial can still end early if a new camera in another agent probes meanwhile, or if the old grant had gone before the put.
A sound chain then runs with its first result, but a changeover that it is part of is undone.
`SlowPredecessor.ASoundSpecPassesItsTrialThoughTheOldGrantHasGone` shows the second case, and is expected to fail.
The rest is from reading. A new camera did not show it in the rig, at six times within the old period. That says little, since the rig does not gather the reports of several cameras' agents.
