# N1981: an undo merged two timed changeovers

**Found by** an independent tester, which is a model. Release 0.5.0 has it too.

**How it showed.** Two lines had a change each for the same time. After an undo they were one, so one line's broken model took the other line back.

**Cause.** The timed parts of an undo or a saved list were grouped by time alone.

**Fix.** They are grouped by the change that they came from too.

**Test.** `test_n1981_*` in `tests/e2e/test_undo_files.py` failed before the fix.
