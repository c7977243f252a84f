# N117: `plan` and `apply` disagreed

**Found by** an independent tester that is a model, on 0.3.0. `plan` refused a put that `apply` admitted in the room that a move freed. With `--interrupt` it promised a swap
that `apply` could not make.

**Cause.** `plan` was one dry run, or two, and `apply` is several rounds. A dry run that is not atomic took every interruptible chain's room as free for all.

**Fix.** In such a dry run a put may reuse only its own room. `plan` takes the rounds of `apply`, with the same code for interruptions and for the prune. Each later round
is an atomic dry run that carries what the earlier ones admitted, with their grants. `apply` also tries again after an interruption, which frees room at once.

**Test.** `Plans` in `tests/e2e/test_foresight.py`.

**What is left.** A dry run has at most 10,000 atomic steps. Past those `plan` may refuse what `apply` admits.

**Late interruptions** were tried only 64 times. That limit is gone, at the cost of one dry run for each. `test_n117_*` failed before.

**With `--make-room`** a dry run still took all the old room as free. Its search now gets only each put's own. The test of the swap has that case.

`tests/known/test_open_forecasts.py` shows the limit of steps, and is expected to fail.
