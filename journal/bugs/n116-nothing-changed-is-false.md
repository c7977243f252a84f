# N116: `apply` said that nothing had changed after it had made changes

**Found by** an independent tester that is a model, on 0.3.0. With `--undo` naming a folder it made the changeover and exited 2. A prune that had
become stale ended it with "nothing was changed" after a move.

**Cause.** Errors of later steps were reported like those of the first.

**Fix.** The undo file is written first. A stale prune is a refused change among the results. Once a call has been decided, any error prints the
table, with `undecided` for the rest, and exits with 4 or 5.

**Test.** `test_an_undo_that_cannot_be_written_changes_nothing` and `test_a_prune_that_has_become_stale_does_not_hide_what_was_made` in
`tests/e2e/test_asked_for.py`. Both fail on 0.3.0.
