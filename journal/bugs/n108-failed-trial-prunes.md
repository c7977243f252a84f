# N108: a failed trial did not stop the rest of its changeover

**Found by** an independent tester that is a model, on 0.3.0. A new model gave no result and was taken back, but `--prune` had retired the old chain,
and `--atomic` stayed half made.

**Cause.** `apply` pruned as soon as the puts were admitted, before their trials. The ledger takes back only the chain that was tried.

**Fix.** Pruning waits for the trials, also with `--no-wait`, and prunes nothing if they are not over in time. An atomic changeover with a trial sends
its puts first if a dry run says that they fit without the pruned room. Otherwise it goes in one piece. After a failed trial `apply` sends the undo of
all that went together, with the old grants.

**Test.** `tests/e2e/test_failed_trials.py`, with real programs. Both tests fail on 0.3.0.

**The retest** by a second independent tester, a model, found that one unchanged chain whose camera was off held back every prune. A chain that was
waiting before the command is no trial of it now.

**The second fix.** The first was the command's alone, so a changeover that was timed, came straight to the API, or lost its command stayed half made. From feature
version 3 the ledger keeps a record of the specs and grants that such a changeover replaced, until its last trial ends. A failed trial makes the record due, and the leader
sends the undo as a request of its own. It tries the old grants first, waits for its own chains to drain, and interrupts a chain only if there is no room otherwise.
The command waits for that, and then does only what the ledger does not know of. Timed changes carry their changeover's name, since two clients may choose one time.

**A design that was dropped** had the ledger put everything back in the entry of the failure. The ledger cannot plan, so a chain whose old place had gone would have
been displaced, and perhaps revoked, though it ran well on its new spec. It also needed a new tenure in the life cycle. A request needs none.

**Tests.** `WithNoCommandToWatch` in `tests/e2e/test_failed_trials.py`, and `tests/agent/changeovers_test.cpp`. The simulation holds each undone chain against its status before the changeover.

**What cannot be had.** A chain whose room the new specs took has stopped, and has a gap until it is back: both cannot hold one slot.

**The third fix.** The old room is nominated, as room that is being made is, for as long as the trial should take and 3 s more. An undo that finds no room moves other chains.
The timed changes that the changeover ended follow the undo, like [a waiting put](n247-undo-behind-a-waiting-put.md). Their tests are in the same two files.

**What is left.** A trial that waits for a frame or a program may never end, so its room is not kept beyond that time, and a repair or a drain may take it at any time. If a chain then has no place for 3 s,
the undo is given up whole, and `history` says so. Keeping the room for good was not tried: one camera that skips would refuse others' chains, with no holder to name.
A read between the failure and the undo sees the changeover half taken back. Only the command brings back a chain that was waiting to be readmitted. A timed change that is less than a second away
by then is lost, and `history` says so. A changeover of simulated chains has no trial, so one of its moves that loses its place is taken back alone.

**Cost.** With a trial, an atomic changeover's prune is a second decision, and `--no-wait` can take as long as a trial. A trial that fails for a fault takes its whole changeover
back too. The ledger has a new table, statuses have the new reason `undone`, and `GET /v1/cluster` has `undoing`. A put that needs the old room is refused while that is kept.

**Ended in 0.5.0.** The old version keeps its room until the commit, so an abort books nothing. The test is
`test_a_changeover_is_taken_back_whole_after_a_trial_that_has_waited_for_frames` in `tests/e2e/test_failed_trials.py`.
