# N1978: the undo of a timed change held a spec that never ran

**Found by** an independent tester, which is a model. Release 0.5.0 has it too.

**How it showed.** A broken model was on trial when `apply --at --undo` set the next. The undo file had the broken one.

**Cause.** The fix of N1671 left timed changeovers out.

**Fix.** Every undo leads to the last committed spec. [An undo holds what was done](../undo-holds-what-was-done.md) has the rule.

**Test.** `test_n1978_*` in `tests/e2e/test_undo_files.py` failed before the fix.

**Cost.** If that trial passes before the time, the undo still leads to the spec before it.
