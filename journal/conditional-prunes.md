# A prune is conditional on its successors

## The problem

`apply --prune` decided from its own copies of the statuses, some of them minutes old, and then sent plain retires. Six bugs (N1659 to N1664) each left a line without a chain.

## The rule

**The decision that retires a pruned chain also tests its successors.** An atomic changeover has `if_chains`. For each spec of the files the command sends `in_force`, and for each that may be a successor
`tried`, with the revision at which it saw that. `ledger/conditions` tests them in log order. The command's own waiting now only spares it refusals.

A successor that the same change puts needs no test, since its failure aborts that change.

**A command reports its change's record.** A status says what a chain is now, and not how a change ended. So the command settles each item's effect when it is answered, and reads the change
when a status is not its own. A chain that somebody has changed again after the commit is shown with its present state, and holds a prune back.

## What was not chosen

- **The exact revision of every status.** Any drain or confirmation would refuse the prune, and a large folder might never get through.
- **A list of successors in each retire.** No file says which chain succeeds which, so every retire would carry all of them.

## What it costs

The prune of a plain `apply` is now one change for each 10,000 chains, where it was one for each chain. A retire that is stale is taken out and the rest is sent again, up to 16 times.
`if_chains` needs feature version 5. Until then the command reads all statuses again just before it prunes, which leaves a few milliseconds open, and a timed prune is not guarded.

## The rules in 0.7.0

With `--atomic`, `--at` or a saved plan, the retires are instead part of the one change: the pruned chains stop when the new specs start, and come back if the change is aborted.
If an earlier run has added a successor that is still untried, the prune waits for it all the same. With `--at`, or if the puts need the pruned chains' room, the changeover is then refused.
A simulated successor that needs the room of a pruned chain's timed spec gets it at once, and the controllers keep no way back. So it is with `--atomic` if the pruned chain is in an open change that your files do not replace. `apply` then waits for the successor, and puts the old spec again if that is revoked.

A chain that only waits for its time is not pruned if the rest of its timed changeover is still to come. So a job that applies today's folder leaves tomorrow's replacement whole, even if it tries one of tomorrow's specs early.
