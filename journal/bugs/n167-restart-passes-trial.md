# N167 and N219: a source's or a sink's absence ended the way back from a new spec

Independent testers that are models found both, also in 0.3.0.

**N167.** While the camera skipped, a broken model was put, and the sink's or the source's program was restarted. The model was then `running`, though no frame had tried it.
A timed change that came during an open trial did the same.

**N219.** A new spec made the camera's or the PLC's program raise an exception. It was never taken back, and the program died 40 times in 10 s.

**Cause.** The old spec's grants drained as soon as one of its ends was missing, or at a timed change of a chain that was not `running`. With no older grant, skips prove the new one, and
nothing is left to go back to.

**Fix.** From feature version 3 the old spec stays while the new one lacks an end too, and through a timed change's trial. So an end's absence must not fail a trial, or each restart
would undo a sound upgrade: the sink's agent takes it for a skip if the old spec has that end too. That was the first version, and it would have made N219 last for ever. A program that dies
while it has a frame is now told apart from one that is not there, and counts against the trial.

The first version also held an old grant whose stage had gone for good. `ProgramChurn` caught that.

**Tests.** `RestartOfAnEnd`, `WayBack.ASpecThatKillsItsSourcesProgramIsTakenBack` and `SoIsOneThatKillsItsSinksProgram` in `agent_test`.

**Cost.** A chain that has run and is changed while its programs are away holds the room of both specs until they are back.

**With no old grant.** An old spec whose own path fails or [has to be left](n241-old-spec-holds-a-drain.md) while the ends are away gives up its grants. At first that ended the way back too.
Now the ledger keeps the spec as `dormant`, and the grants on trial name its ends, so that the sink's agent judges as if an old grant were there. Keeping the spec alone would not have done:
the agent would have failed a sound upgrade for the absent program. `OldPathLost` in `agent_test` has the cases. A chain that goes back this way has no room held, and is revoked if it finds none.
