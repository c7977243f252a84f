# N58: a node that restarted beside a cut-off switch ran nothing for 2.7 s

**Found by** an independent tester that is a model.

**How it showed.** The chain was `running` again with no frames, since the switch could not learn the node's new key. It was revoked after 2.7 s.

**Cause.** Nobody had reported that link, so it stayed healthy while the new process waited a second for its neighbour.

**Fix.** If a node that was missed says that a link is starting, and the other end is not heard, the link takes over the node's silence with its date.
Once that end is out of touch, the silence ages to `failed` like a reported one.

**Test.** `Verdicts.ARestartDoesNotEndTheSilenceTowardsANeighbourThatIsOutOfTouch`.

**Wrong guess.** Taking over the silence alone left the verdict waiting for the new process's first report, and gave 1.88 s.

**Cost.** None.
