# N1671: the undo of a correction had the mistaken spec

**Found by** an independent tester, which is a model. The spec that had run was in no file.

**Cause.** The undo took the status's `spec`, which in an open change is the candidate.

**Fix.** It asks for `?committed=true`. Where the ledger no longer has the old spec, as for an untried successor or an open interruption, it takes over the draft of the run that it corrects.

**Test.** `test_n1671_*` in `tests/e2e/test_undo_files.py` failed before the fix.

**Not chosen.** A field in the status would have doubled the spec in every event of a move.

**After an interruption** that was made without this `--undo` file, neither the ledger nor a draft has the old spec. The command now reads it from the history. `test_n1671_also_if_the_mistake_has_interrupted_it` failed before that.

**After several corrections** without `--undo` it went back only one, to the first mistake. It now follows the history through each change that was superseded. `test_n1671_and_after_corrections_that_had_no_undo` failed before that.

**A limit.** A chain that was retired and put again in one changeover begins a new life, and has no earlier spec.
