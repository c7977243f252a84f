# N870: a huge failure of tight chains takes longer than two seconds

**Found by** `bench/repair_timeline.cpp`, in the case `halls-90` of `bench/failover/large_failures.py`.

**How it shows.** 1,000 neighbouring edge nodes of a site fail while 90% of its compute is booked. The last of 10,389 chains is settled after 2.7 to 3 s, on eight planners of a busy machine.
A real cluster that also lost its leader [took 4.1 to 4.2 s](../the-target-live.md#the-loss-of-a-server-room).

**Cause.** An eighth of the chains can only just reach another mill, and a search in vain for one of them uses all its effort.

**Bounded.** [One pass for a crowd](../crowds.md) settles it in 1.8 s in the repairs alone, but revokes a fifth more than one pass by priority, and once four fifths more. [Large failures](../large-failures.md) has the earlier tries. It is an aim for speed, so it has a benchmark and no test.
