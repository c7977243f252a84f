# N143: a retire that got 412 was carried out by older controllers

**Found by** an independent tester that is a model.

**How it showed.** In an upgrade from 0.2.0, an `if_spec` that differed only by a batch list was refused by the new controller, and met at the old ones.

**Cause.** `premature` looked at a put's spec, and not at conditions. Release 0.2.0 drops the fields that it does not know before it compares.

**Fix.** The `if_spec` of a put or a retire gets `not_upgraded` too, before it reaches the log.

**Tests.** `LedgerTest.NoConditionNamesWhatAnOlderControllerWouldSkip`, `test_rolling_upgrade.test_a_refused_retire_is_refused_by_the_old_controllers_too`.

**What failed.** My first fix passed its unit test and not the script: a request with no put is never planned, and only planning asked `premature`.
