# N46: within one priority the looser deadline got the room

**Found by** an independent tester that is a model.

**How it showed.** Two nodes died 20 ms apart, with room for one chain. The one of 20 ms was revoked, and the one of 200 ms ran.

**Cause.** The deadline ordered one round of repairs, but only a higher priority could take a repair over.

**Fix.** One function gives the order to both: priority, and then the tighter deadline.

**Tests.** `Order.WithinOnePriorityTheTighterDeadlineTakesOverARepair`.

**Cost and limits.** Each deadline makes a round of its own. So from 1.5 s after the failure the leader looks at priorities alone, and keeps
the two seconds. The rule waits for feature version 3.

That limit has gone with [the final solve](../final-solve.md), but for failures of over 512 chains. `Order.TheTighterDeadlineAlsoTakesOverARepairAtALateVerdict` passed when it was written.
