# N2760: each lost race cost the leader a hundred bookings

**Found by** [the hosted campus on separate machines](../where-the-time-goes.md#the-hosted-campus-on-separate-machines). After the loss of a room and the leader, nothing was decided for 8.6 s.
The `decider` thread was 93% busy moving port levels, and the repair planners were idle.

**Cause.** When a booking fails, the ledger [works the levels out afresh](../port-levels.md), since levels around a loop can keep each other up. On the campus that is 1,200 to 2,200 ports and 22 ms.
A pass of repairs loses dozens of races. On one machine a room had 42 such rechecks, which took 0.9 s. We did not count them on the separate machines, which were slower and had more stale plans.

**Fix.** A follower must take whatever a leader took, so it rechecks as before. But a leader may always turn a plan down. It now rechecks only when the same ports are offered a second time, as a planner with lower levels would do.

**Tried on paper.** Rechecking only the nearest ports proves nothing, since those further away may be the ones that are too high. A budget of work for rechecks could leave a put without one for all of its 32 tries.

**Test.** `PortLevels.ASparedRecheckIsMadeWhenTheSameWayIsOfferedAgain`.
