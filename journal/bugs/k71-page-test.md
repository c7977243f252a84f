# K71: the test of a protected chain's row failed once

**Found by** a run of `test_page_truth`, whose record is gone. So the cause below is the likely one, and not proven for that run.

**How it repeats.** The test's steps without a browser, on a busy machine: 40 of 40 runs gave the expected rows. With one healthy process stopped for up to
0.4 s just after the kill, 13 of 40 did not. In the two records that I read, the stopped agent's parts were suspect, the chain was displaced for a moment, and the
rows said so truly.

**Cause.** The test assumed that only the killed agent falls silent. A machine that holds up another for a few tens of milliseconds makes a second failure.

**What failed.** The test was changed to set its scene up again, five times at most, if the rows differed and a healthy part had been suspect. A second reader, which
is a model, found that looser: any such verdict excused any wrong row. So the test is as it was.

**What is left.** It can still fail on a machine that holds up an agent. A strict form would have to say what the rows are after two failures.

Every end-to-end test now keeps its folder when it fails, with the processes' logs.
