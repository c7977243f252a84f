# N269: `profile --program` forgot the run times on a node that its chains had left

**Found by** an independent tester that is a model. After a drain from a slow node to a quick one, it proposed a tenth of the time that it had seen.

**Cause.** `GET /v1/timings` compares each stage with its present grant, and left out the others, though the agents still report them.

**Fix.** They are listed as `former_run_times`, and the command reads both lists.

**Test.** The end of the test of real batches in `tests/e2e/test_real_batches.py`.
