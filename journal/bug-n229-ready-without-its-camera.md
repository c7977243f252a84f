# N229: a timed change is `ready` though its new camera has no program (open)

**Found by** an independent tester that is a model. Nothing needs attention, and at the switch the change fails its trial and is taken back. 0.3.0 has it too.

**Cause.** `is_ready_to_switch` looks only at the upcoming grants and their paths.

**No fix was tried.** `apply --at` waits until a change is ready, and a new camera's program may rightly be started later. So the status needs a field of its own for this.

**Test.** `tests/known/test_open_commands.py`, marked as expected to fail.
