# N1667: a cut-short `apply --undo` could not read its own draft

**Found by** an independent tester, which is a model. That took about 100 chains.

**Cause.** The draft holds whole files as texts, and was read by the parser that limits a text to 64 KiB.

**Fix.** Boost's parser reads it, as Boost's serializer writes it. Drafts of 0.5.0 open too.

**Test.** `test_n1667_*` in `tests/e2e/test_round_trips.py` failed before the fix.
