# N352: counts fall once 16,384 agent processes have run

**Open.** **Found by** an independent tester that is a model, by reading. It was not shown on real processes.

**Cause.** `delivery::Store` keeps one record for each agent process, and drops the oldest past 16,384. Its cycles go with it. A plant with 600 agents gets there after 27 restarts of them all. 0.3.0 has this too.

**Not attempted.** Old records would have to be added into one, alike on every controller. But records are merged by their greatest numbers and are not in the log, so a controller that was away could bring one back and have it counted twice.
Dropping records with no rows first would only put it off.

**Test.** `ManyProcesses.N352TheFirstOnesCyclesStayCounted`, marked as expected to fail.
