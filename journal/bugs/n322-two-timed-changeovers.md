# N322: a request that named two timed changeovers split one

**Found by** an independent tester that is a model. It was never released.

**How it showed.** Two lines each had a changeover for one time. One model was corrected, and the whole folder was applied again. When that model failed its trial, the other line was undone, and its own stayed retired.

**Cause.** The changed steps got the number of the first changeover that the request named, and all others kept theirs.

**Fix.** A request that changes something makes one of all the changeovers that it names.

**Test.** `Changeovers.BecomeOneWhenARequestChangesOneAndNamesTheOther` in `agent_test`.

**What went wrong.** The fix first answered every step with its chain's newest status. The simulation (seed 93500222) saw a retire answered with the status of the put that followed it.
Each step keeps its own now, which may be one revision behind for a chain that has only joined. `ThatBecomeOneAnswerEachStepWithItsOwnStatus` tests that.

**Cost.** They then fail and are cancelled together. `history` shows the chains that have joined as set once more.
