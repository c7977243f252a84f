# N2104: a saved plan lost the `interrupt` that only a state needed

**Found by** an independent tester, which is a model.

**How it showed.** `plan --interrupt --save` admitted a spec whose switch leaves its state no time. The saved plan was then always refused with `needs_interrupt`.

**Cause.** A saved plan keeps `interrupt` only where the dry run has needed it, and a dry run marks only the chains whose room is taken.

**Fix.** For specs with state, the command asks once more without it, and keeps it where that is refused for a state.

**Test.** `test_n2104_*` in `tests/e2e/test_undo_files.py` failed without the fix.
