# N175: an agent that takes its node back from a spare counts the spare's cycles again (open)

**Found by** an independent tester that is a model.

**How it shows.** A sink's agent hangs, or loses the controllers. A spare serves for 8 s and is stopped, and the old agent comes back. 2,124 cycles are counted of 1,344 that were due, and the surplus is `lost`.

**Cause.** The old process counts on through its absence, and the controllers add up all processes' counts.

**Not fixed.** Its counts are running sums, so the spare's time cannot be taken out of them. It would have to begin afresh as a new process, which needs a new message.
Rejecting it would mend the counts, and leave the node with no agent. Neither was built. Start such an agent again, in place of letting it go on.

**Test.** `tests/known/test_open_health.py`, expected to fail.
