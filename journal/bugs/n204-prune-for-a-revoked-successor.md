# N204: `apply --prune` retired a running chain for a successor whose model crashed

**Found by** an independent tester that is a model. The successor had a new id, and was revoked without one result. The line was left with no chain. 0.3.0 has it too.

**Cause.** The prune waited only while a spec was starting, and asked only whether one was refused. A revoked one was neither.

**Fix.** Nothing is pruned while a spec that the command has put is revoked. For the ledger, a spec that is revoked during its trial has failed it, so a retire in the same changeover is taken back.

**Tests.** `test_nothing_is_pruned_for_a_successor_whose_model_crashes` and `test_a_retire_is_taken_back_for_a_successor_whose_model_crashes` in `tests/e2e/test_failed_trials.py`.
