# N175: an agent that took its node back from a spare counted the spare's cycles again

**Found by** an independent tester that is a model.

**How it showed.** A sink's agent hung, or lost the controllers. A spare served for 8 s and was stopped, and the old agent came back. 2,124 cycles were counted of 1,344 that were due, and the surplus was `lost`.

**Cause.** The old process counted on through its absence, and the controllers add up all processes' counts.

**Fix.** Its counts are running sums, so the spare's time cannot be taken out of them. The controller tells it to start afresh, and it comes back as a new process would.
A restart is a case that the counts already get right.

**Tests.** `Feeds.AnAgentWhoseSinksAnotherHasCountedStartsAfresh`, `tests/e2e/test_fresh_starts.py`.

**Cost.** A new field in `Rejected`. The agent's programs attach again.

**What is left.** An agent of 0.3.0 would exit at that message, so it does not get it, and counts as before.
