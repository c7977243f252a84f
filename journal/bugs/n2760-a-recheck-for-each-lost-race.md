# N2760: each lost race cost the leader a hundred bookings

**Found by** [the hosted campus on separate machines](../where-the-time-goes.md#the-hosted-campus-on-separate-machines). After the loss of a room and the leader, nothing was decided for 8.6 s.
The `decider` thread was 93% busy moving port levels, and the repair planners were idle.

**Cause.** When a booking fails, the ledger [works the levels out afresh](../port-levels.md), since levels around a loop can keep each other up. On the campus that is 1,200 to 2,200 ports and 22 ms.
A pass of repairs loses dozens of races. On one machine a room had 42 such rechecks, which took 0.9 s. We did not count them on the separate machines, which were slower and had more stale plans.

**Fix.** A follower must take whatever a leader took, so it rechecks as before. But a leader may always turn a plan down. Its rechecks now get a fifth of all its work on levels.
A planner whose lower levels make it offer the same plan again soon pays for the next recheck with its failures.

**What failed.** Our first fix rechecked only when the same ports were turned down a second time. Repairs offer those often enough that a room still had lapses of 3.5 s, with rechecks on top of the profile.
Rechecking only the nearest ports would prove nothing, since those further away may be the ones that are too high.

**Beside it.** While any port of a planner's copy was overbooked, each booking that it only followed searched most of the plant for the ports to blame. Puts then waited up to 23 s after a lost room. Following now checks nothing.

**Test.** `PortLevels.RationedRechecksCostLittleAndStillGiveTheSameVerdict`.
