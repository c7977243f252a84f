# N1868: a prune waited for a program that no trial waits for

**Found by** an independent tester, which is a model, in the retest of the fixes to `untested`. A stage behind a filter that skips every frame kept the old chain for ever.

**Cause.** A status had come to list such programs as `untested`, and the command waited until that list was empty.

**Fix.** The status says `excused` if nothing waits for any of them.

**Test.** `test_n1868_*` in `tests/e2e/test_pruning.py` failed before the fix.
