# N115: `apply` reported success for a spec that never ran

**Found by** an independent tester that is a model, on 0.3.0. A colleague's put superseded a model that was loading. `apply` said "moved, running" and
exited 0.

**Cause.** While it waited, it took any later status for its put's result.

**Fix.** A status counts only while it has the spec that was sent. Otherwise the put is refused as `superseded`, or with its failed trial.

**Test.** `test_a_spec_that_a_colleague_replaces_before_it_runs_is_no_success` in `tests/e2e/test_asked_for.py`, which fails on 0.3.0.

**Cost.** The command looks up to every 250 ms. A spec that ran for less than that before it was replaced is reported as superseded too.

**The retest** found that an undo then left such a put out, though a colleague's edit of its priority had kept the new model. It now counts as made,
so that undo is stale.
