# N317: a timed changeover that was corrected and applied again split in two

**Found by** an independent tester that is a model, in the retest of [N258](n258-cancel-takes-both.md). A failed trial then left the retired line out, and `cancel` asked which part was meant.

**Cause.** A request kept its changeover's id only through a put that was unchanged. A retire that was set already kept the old id, while the corrected put got a new one.

**Fix.** A request that names any chain of a changeover joins that changeover. The first fix asked for an unchanged step, and the tester then split one by sending only the correction.

**Test.** `StayOneWhenTheyAreSetAgainWithACorrection` and `StayOneWhenOnlyTheCorrectionIsSent` in `tests/agent/changeovers_test.cpp`.

**Cost.** Two clients whose requests for one time share a chain have one changeover, which `cancel` takes back whole.
