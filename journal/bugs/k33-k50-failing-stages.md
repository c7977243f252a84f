# K33 and K50: a failing stage that is not judged

**Found by** reading. K33 is mended. K50 is not mended, and is now a limit that the manual states.

**K33.** With one copy of a program, [nothing tells its fault from the camera's](../sick-programs.md#whose-fault-is-a-failed-frame), so its chains stayed `running`.
Revoking them would be wrong if the camera is at fault. They are now [`admitted`, with the reason `failing`](../crashing-programs.md#a-chain-without-results). The test is in `test_crashing_programs`.

**K50.** A stage is doubted after 0.4 s of failed frames. Once a trial has begun, the old spec's stage gets no frame, so there is nothing to judge it by until the trial is over.
A trial on a stopped line now stays open, so no time can be promised for that. Its marked test demanded a new place for the old spec within two seconds of the first failure.
`test_a_stage_that_begins_to_fail_just_before_a_trial_is_left_after_it` demands less: that the chain leaves that stage after the abort.
