# N229: a timed change was `ready` though its new camera had no program

**Found by** an independent tester that is a model. Nothing needed attention, and at the switch the change failed its trial and was taken back. 0.3.0 has it too.

**Cause.** Readiness looked only at the upcoming grants and their paths.

**Fix.** Such a chain is `not_ready` in its changeover, which `status` and the page show. It needs attention as `timed_change_without_program`, which has an alert, and `apply --at` names it.
The chain's own `next.ready` is still about its grants. `apply --at` waits for that, and a new camera's program may rightly be started hours later.

**Test.** `test_a_timed_change_says_that_its_camera_has_no_program` in `tests/e2e/test_failed_trials.py`.
