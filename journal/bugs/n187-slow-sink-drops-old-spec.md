# N187: a put while the sink was behind had no trial

An independent tester that is a model found it. It came with the fix of N83. A broken model was put while the PLC's program was a second behind. The sound grant went at
once, and the broken model ended up `running`.

**Cause.** A sink that is behind counts as missing, and an old spec that lacks an end was let go.

**Fix.** From feature version 3, the old spec stays while its sink is attached and only hangs. The trial begins when the sink has caught up.

**Test.** `Proofs.APutWhileTheSinkIsBehindIsTriedOnceItHasCaughtUp` in `agent_test`. Without the fix its sink hears `no_grant`.

**Cost.** Both specs hold their room until then. A sink that is restarted instead was [N167](n167-restart-passes-trial.md).
