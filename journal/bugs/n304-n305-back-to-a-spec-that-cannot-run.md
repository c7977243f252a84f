# N304, N305: a chain went back to a spec that could not run

**In 0.5.0.** N304 is a stated limit now. An old spec is repaired during the trial, into free room, and needs attention if there is none. `LostWayBack` in `repair_test` tests that. The rest of this page tells of 0.4.0.

**Found by** an independent tester that is a model, in the retest of the [dormant way back](n167-restart-passes-trial.md), which caused both. It was never released.

**How they showed.** A line was put to a new camera, and the old one was removed. The new one failed its first frames, and the line was revoked with the old camera's spec (N304).
A stopped line was put to another node, and its old one was drained. The new node rebooted, and the line was revoked with the old spec, which `readmit` could not place (N305).

**Cause.** The chain went back to a dormant spec wherever it would have gone back to one that holds a grant, though a dormant one may have nowhere to run.

**Fix.** It goes back only when its trial fails, and only if the old spec's own ends are there, and each of its stages has an open node with its program. Otherwise it keeps the new spec, as it did before.

**Tests.** `DormantSpec` in `agent_test`.

**What is left.** The ledger does not search for room. If others have taken all of it, the chain goes back and is revoked.
No fix was tried. `OpenMoves.AChainGoesBackOnlyToASpecThatHasRoom` in `agent_test` is expected to fail.
