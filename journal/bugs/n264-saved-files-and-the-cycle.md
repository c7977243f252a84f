# N264: a change of `cycle_us` changed what saved files meant

**Found by** an independent tester that is a model. An undo, a saved plan and a saved list gave their chains the new default period, and exited 0.

**Cause.** A spec is written as it was sent, so most name no period.

**Fix.** Those files now hold the plant's `cycle_us`, and their specs are read with it. The API refuses a changeover that holds another than the plant's. Writing `period_us` into each spec was the
other way, but a chain's status would then have differed after an undo.

**Test.** `test_saved_files_keep_their_periods_when_the_plant_gets_another_cycle` in `tests/e2e/test_asked_for.py`.

**The retest** found that `get` saved a cycle of 0 if it asked a controller that was catching up (N296, in no release). It now reads the plant through the log.
`test_a_saved_list_takes_its_cycle_from_a_read_that_needs_a_quorum` in `tests/e2e/test_client.py` shows it.

It also found a list refused for a cycle that none of its specs used (N310). The cycle is now checked only if one does, which has a test in `test_asked_for.py`.

**Limits.** Files from 0.3.0, and lists that were fetched straight from the API, lack the field. The commands and the API of 0.3.0 refuse a plan or an undo that has it.
