# N248: a false alarm dropped a protected line's way back

**Found by** an independent tester that is a model, also in 0.3.0.

**How it showed.** A broken model was on trial while the camera's program was off, and the agent of the protected old spec's node stalled for 150 ms. The old grant was let go, and the broken model stayed.

**Cause.** `awaits_ends_beside_old_spec` asked `should_move()`, which is also true of a grant that a fallback carries for a mere suspicion.

**Fix.** A suspicion is no reason to leave. And an old spec that does lose its grant [is still the way back](n167-restart-passes-trial.md).

**Test.** `WayBack.AFalseAlarmLeavesAProtectedOldSpecItsGrantWhileTheCameraIsAway` in `agent_test`.
