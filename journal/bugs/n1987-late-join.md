# N1987: a chain joined a timed change too late, or not at all

**Found by** an independent tester, which is a model. These were leads from reading, and from a random load that lost a first frame in 4 of 630 joins.

**Cause.** A put on a chain that a timed change keeps got no check of the notice that the way back needs. A put that waits for room did not join at all.

**Fix.** Such a put gets `change_open` in the last second before the time. A put that waits for room joins a timed retire.

**Test.** `Rehearsed.N1987…` failed without the fix. The put that waits has no test, and the lost frame was not reproduced.

**The answer** to such a put lacked `next`, which only the chain's next revision had. So an `If-Match` with the answer's revision was stale at once. The put is now answered with that next revision, as `Rehearsed.N1987TheAnswer…` shows.
Both cannot be one revision, since a version is named by the revision that made it. The simulation takes the later status only if it is from the same command, and is the first with a timed change.
