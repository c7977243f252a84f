# N263: `retire -f` dropped the file's conditions

**Found by** an independent tester that is a model. A retire with `if_match` or `if_spec` ended a chain that had changed since.

**Cause.** The command kept only the id of each entry.

**Fix.** A retire in the file keeps its conditions. Those of a put are about the spec that it was to replace, so they still do not count.

**Test.** `test_retire_heeds_the_conditions_of_its_file` in `tests/e2e/test_asked_for.py`.
