# N352: counts fall once 16,384 agent processes have run

**In 0.5.0.** Ended with no entry in the log. The old records of one node are added into a sum, which says up to which start it reaches. A controller that gets a sum first takes its own records to that same point, and then keeps the greater of each number, so nothing counts twice. One sum for all nodes would not do, since a stale record of a live process could slip into it. Tests: `ManyProcesses.*`. The rest of this page tells of 0.4.0.

**Open.** **Found by** an independent tester that is a model, by reading. It was not shown on real processes.

**Cause.** `delivery::Store` keeps one record for each agent process, and drops the oldest past 16,384. Its cycles go with it. A plant with 600 agents gets there after 27 restarts of them all. 0.3.0 has this too.

**Not attempted.** Old records would have to be added into one, alike on every controller. But records are merged by their greatest numbers and are not in the log, so a controller that was away could bring one back and have it counted twice.
Dropping records with no rows first would only put it off.

**Test.** `ManyProcesses.N352TheFirstOnesCyclesStayCounted`, marked as expected to fail.
