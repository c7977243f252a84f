# N1892: a Python program hung after a signal while it attached

**Found by** an independent tester, which is a model. A timer's handler raised while the SDK took the agent's welcome. No turn ever came, and `problem` was None.

**Cause.** The welcome had left the socket, and `ready` was never sent. N1584's fix guarded only turns.

**Fix.** The connection counts as half attached from before the welcome until after `ready`. The next call drops such a one, and attaches anew.

**Test.** `test_a_program_attaches_wherever_*` in `tests/e2e/test_sdk.py` failed before the fix.
