# N1980: an undo was refused the room of a chain that it retired itself

**Found by** an independent tester, which is a model. Release 0.5.0 has it too.

**How it showed.** An undo retired a chain, and was to set a timed spec in its room. It was refused every time, and took itself back.

**Cause.** It waited only for grants that were draining in its first answer. Those of an open change begin to drain at the commit.

**Fix.** After such a refusal it reads its chains again, waits for its own change to end and for their grants to drain, and tries once more.

**Test.** `test_n1980_*` in `tests/e2e/test_undo_files.py` failed before the fix.
