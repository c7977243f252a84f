# N73: after a restore a running chain was never counted again

**Found by** an independent tester that is a model.

**How it showed.** A backup held a timed change that was made afterwards. After the restore results flowed, but `/v1/delivery` stood still and hid 48 misses.

**Cause.** The restored table ended the newer generation's log at the sink. When the ledger began that generation again, the sink found a log and did nothing.

**Fix.** A duty that begins on an ended log of an earlier epoch closes it, and opens another. The cycles between the two are not counted under it.

**What failed.** At first any ended log was reopened. The simulation found counts that fell short: a welcome repeats the beginning and end of duties that
an agent may have missed.

**Test.** `Restore.AGenerationThatBeginsASecondTimeIsCountedAgain`.
