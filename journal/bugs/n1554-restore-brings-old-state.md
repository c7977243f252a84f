# N1554: a restore brought an old state back

Mended. Found by an independent tester, which is a model.

**Symptom.** A stage had moved since the backup, and the sink's agent started anew at the restore. The count went from 98 to 17, with no `state_reset`.

**Cause.** The inquest asked only the backup's witnesses. The node that the stage had left had never lost its memory, so its state passed for the newest.

**Fix.** A witness forgets all when the epoch changes, and saved states count only in their own epoch. A keeper that runs through the restore goes on, and has shown its witnesses the states again a period later.

**Test.** `Descent.N1554*`, `Descent.W14*` and `Descent.AStateGoesOnThroughARestore*`.

**Cost.** If the sink's agent restarts while the controllers are lost, the state begins anew and the sink is told, even if nothing had moved. To ask every node of the plant would not show more, since any that has restarted could have run the stage.
