# Changes as clients see them

## The problem

In 0.4.0 a changeover had no identity. `apply` pieced its fate together from its chains' statuses, found by dry runs which chains to interrupt, pruned in a second request, and sent
undos of its own. HTTP clients got none of that. A pilot by a tester, which is a model, met three waits for which no command gave a reason: a trial, and two drains.

## What was chosen

**One account of a wait.** `model/waits` turns a status into words, and the status carries them as `waits_for`. `get`, `explain`, `status`, `apply`, `drain`, a change's `waiting` and the
error of `wait=running` all repeat them. The other option was to word them in the command from `untested` and `unconfirmed`. That would have left HTTP clients and the page without them, and a command cannot
see whether a frame is coming. The field is left out for the few milliseconds in which a simulated chain is installed, so a flood of admissions writes no more than before.

**A change's lists come from its chains.** The ledger stores `unconfirmed` and `untested` only with each chain. The API gathers them from the census, which already keeps the chains of note and looks
only at those that differ from the last call. To store them with the change would have made two copies that can disagree.

**A cancel waits in the API.** It reads the ledger every 20 ms for up to a second, and then answers 202. To hold the answer in the controller would be a little quicker, but cancels are rare, and this keeps them out of its thread.

**A failed source is no failure of the command.** `retire` and `cancel` exit with 5 while a source may still confirm. With a source that has failed they exit with 0, name it, and do not say "Done". Otherwise no script could retire the chains of a dead camera.

**An atomic prune is part of the change.** 0.4.0 pruned in a second request after the trials, which spared the pruned chain a gap if they failed. But a command that was killed in between left the changeover half made. The second request stays only where the successor is outside the change:
it was put by an earlier run, or is one of a saved list's timed changes.

## Wrong guesses

- That the ledger alone could choose whom to interrupt. A put that needs less than its grant is planned as an edit, which keeps all of its room, so an undo on a full node lost every race for that room. `plan_request` now plans such a changeover a second time with new grants for those puts.
- That the command needed no undo of its own any more. It keeps one for a change that interrupts, which the ledger cannot abort, and for a saved list whose timed changes are refused after the rest was made.
- That the answer to a `DELETE` should name its change too. A retired status with a `change_id` means that the chain may still come back, so it must not.

[changed-tests-of-changes](changed-tests-of-changes.md) lists the tests that had to change.
