# An undo holds what was done, and leads to what has run

Three rounds of testers found undo files that took back too much, too little or the wrong spec. Each fix had looked at what a command asks, and at the newest spec in a status. Two rules replace those cases.

1. **An undo holds what its run has done.** A run corrects an open change, or continues an earlier run's draft, only by an item that differs and has had an effect. This is worked out before anything is sent, when
   every item is taken to succeed, and again at the end. So a run that is cut short still leaves a file that covers all it may have done.
2. **It leads to the last spec that was committed,** whether the run is immediate or timed. The ledger has that spec, and after an interruption the history has it.

The bugs were [N1668](bugs/n1668-second-run-halves-undo.md), [N1671](bugs/n1671-undo-of-a-correction.md), and N1976 to N1978.

## The rules in 0.7.0

- An undo is all or nothing, up to 10,000 chains, 64 MiB of specs, or the [slots that one decision may book or free](../docs/api.md#limits). Beyond that it goes one by one, and says so. It is refused as stale if somebody has given one of its chains yet another spec, or has set a timed change that it would end.
- It has the specs that ran. If you correct an open change, or set a time while one is open, that is the spec before both. One that your files only repeat, or whose correction is refused, is not undone.
- An `apply` whose undo file would pass 256 MiB is refused.
- It carries the old grants, so it fits on a full plant too, unless another chain has taken their room. It interrupts chains only if it does not fit otherwise.
- It sets the timed changes again that your `apply` ended, and makes room for them if it has to. Each rejoins the rest of its timed changeover. If that has been cancelled, the file is stale.
- A chain that was revoked and waiting with `readmit` is put after the rest, and waits again if it has no place. If it runs with another spec by then, it keeps that, and the put is refused.
- The file is written before anything is sent, so it is good even if `apply` is cut short. `back.json.draft` then stays beside it, and tells the same
  command what it has done already when you run it again. It also stays while a prune or a refused put is left to do, or an interrupting change is open, so that
  a later run of the same files with the same `--undo` goes back to before the first. So does one that corrects a refused spec, or one that is still on trial. Any other undo takes back only its own run. An `apply` that changes nothing leaves the old undo file as it is.
