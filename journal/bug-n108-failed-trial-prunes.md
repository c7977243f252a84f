# N108: a failed trial did not stop the rest of its changeover

**Found by** an independent tester that is a model, on 0.3.0. A new model gave no result and was taken back, but `--prune` had retired the old chain,
and `--atomic` stayed half made.

**Cause.** `apply` pruned as soon as the puts were admitted, before their trials. The ledger takes back only the chain that was tried.

**Fix.** Pruning waits for the trials, also with `--no-wait`, and prunes nothing if they are not over in time. An atomic changeover with a trial sends
its puts first if a dry run says that they fit without the pruned room. Otherwise it goes in one piece. After a failed trial `apply` sends the undo of
all that went together, with the old grants.

**Test.** `tests/e2e/test_failed_trials.py`, with real programs. Both tests fail on 0.3.0.

**What cannot be had.** A chain whose room the new specs took has stopped, and has a gap until it is back: both cannot hold one slot. If a third party
takes that room or changes one of the chains during the trial, the undo is refused whole, and the command lists what stands.

**What is left.** The command does this, and not the ledger. So an atomic changeover that is sent straight to the API, one whose command is killed
during the trial, and a timed one still keep their other changes after a failed trial. The ledger would have to keep each changeover's old specs and
room until its last trial ends.

**A design for the ledger, which was not built.** From a new feature version, an atomic changeover with a trial leaves a record: its chains' earlier specs, and their old
grants, which stay booked where the puts did not reuse them. When the last trial passes, the record ends and that room is freed. When one fails, the same entry puts every
chain back that still has the changeover's spec. A chain whose room was reused is displaced, and repaired as usual. A timed changeover makes its record at its instant.
This needs a new stored table, a new tenure in the life cycle, and checkers that know both. There was no time to prove those in the simulation, and no code was tried.

**Cost.** With a trial, an atomic changeover's prune is a second decision. `--no-wait` can take as long as a trial.

**The retest** by a second independent tester, a model, found that one unchanged chain whose camera was off held back every prune. A chain that was
waiting before the command is no trial of it now.
