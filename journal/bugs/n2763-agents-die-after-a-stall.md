# N2763: agents died after a stall

**Found by** [the hosted campus on separate machines](../where-the-time-goes.md#the-hosted-campus-on-separate-machines). In six minutes 22 of 1,000 agents died with no line in their logs, nearly all in a second in which their machine was starved. No release had this fault.

**Cause.** A carrier that has been busy for over a tick does its chores between finding a task due and taking it. One chore had just begun to drop the tickets of frames that have gone early. If such a ticket was the only task due, the carrier took from an empty queue.
Pausing 100 whole agents at random on one machine did not show it. The stall has to begin in the middle of a frame's tasks.

**Fix.** The carrier looks again after its chores.

**Test.** `EarlyStarts.ACarrierOutlivesAStallAtAnyStepOfAFrame` ends with a segmentation fault without the fix.
