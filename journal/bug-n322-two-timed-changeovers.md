# N322: a request that named two timed changeovers split one

**Found by** an independent tester that is a model. It was never released.

**How it showed.** Two lines each had a changeover for one time. One model was corrected, and the whole folder was applied again. When that model failed its trial, the other line was undone, and its own stayed retired.

**Cause.** The changed steps got the number of the first changeover that the request named, and all others kept theirs.

**Fix.** A request that changes something makes one of all the changeovers that it names.

**Test.** `Changeovers.BecomeOneWhenARequestChangesOneAndNamesTheOther` in `agent_test`.

**Cost.** They then fail and are cancelled together. `history` shows the chains that have joined as set once more.
