# N1105: repairs went to dead servers after a restart

Found by `--passive --dark-zone`, seed 120000570 on 3 controllers.

**Symptom.** A room had died while no controller ran. Its servers stayed `healthy` for 2 s after the restart, and a protected chain was revoked.

**Cause.** They counted as waiting for a handshake while other agents were still calling the leader. On cables, their links' verdicts speak for them. Here only single ways were blamed.

**Fix.** A node that was never heard, and is missed on a way, does not get that wait.

**Test.** `DeadServers.AreBlamedBeforeTheirWaysAfterAllControllersHaveRestarted`.
