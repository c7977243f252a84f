# N1877: a restore woke a state that release 0.5.0 had saved

**Found by** an independent tester, which is a model.

**How it showed.** A PLC got another host during an upgrade, and the backup from before it was restored later. The first host went on from its old file: the PLC got the count 145 and then 82, with no `state_reset`.

**Cause.** A file of 0.5.0 has no epoch, and was believed in any.

**Fix.** Such a file does name the newest grant that its keeper knew of. A restore now records that any grant of the lost history may have served the chain, so the keeper doubts it by a rule that it had already. To refuse all files without an epoch would have lost states at an upgrade.

**Tests.** `Descent.N1877*` failed before, and `Keepers.N1877*` has the keeper's side.
