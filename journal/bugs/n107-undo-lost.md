# N107: a second run destroyed the undo

**Found by** an independent tester that is a model, on 0.3.0. `apply --undo back.json` was interrupted and run again. The second run had nothing to
do, overwrote the draft with an empty one and deleted it. `back.json` was still last week's, and retired another chain.

**Cause.** The file was written last, and the draft, which had the only copy of the old specs, was never read.

**Fix.** `cli/undo_file` writes the file itself before anything is sent. An undo passes over changes that were never made, so that file is right at
every instant. The draft now has a hash of what was asked for, the undo, and the file that it replaced. A run with the same hash takes over the
draft's changes for the chains that it does not change itself. A run that changes nothing puts the replaced file back.

**Test.** `test_a_command_that_is_killed_leaves_its_own_undo` and `test_a_second_run_undoes_the_first_as_well` in `tests/e2e/test_asked_for.py`. Both
fail on 0.3.0.

**What lost.** Only reading the draft on the second run leaves last week's file in place if there is no second run. Telling the same changeover by its
specs fails for one that only prunes, whose chains the second run no longer sees. A draft that held only the replaced file could not tell a kill
between the two writes from an undo that equals the one before.
