# N2260 to N2262, N2264: load collapsed the controllers

**Found by** runs of the campus on 104 machines, and by a plant of 76,000 chains on one.

| | It showed | Cause | Fix | Test |
|---|---|---|---|---|
| N2260 | After a pause of 3 s the controllers took in 40 Mbit/s in place of 1.3, and decided 4% of the requests in time for as long as any host stalled. | An agent whose answer was 15 ms late flooded its reports, and every agent put all that it held into each heartbeat. | A report takes [one way to a controller that answers](../heartbeats-under-load.md), and none if all are late. | `CutOffAgent.N2260*`, `Overload.N2260*` |
| N2261 | With three quarters of the agents cut off, the leader's thread took 0.24 cores in place of 0.011. | `find_paths` queued a node once for each way to it, and read all its ways each time. | A node stands in line once, and is done at the first neighbour that is alive. | `UnheardAgents.N2261*` |
| N2262 | At 76,000 chains one added device left no lasting leader: 118 elections in a minute. | Only a leader kept the ways in use. Listing them took it 0.7 s, and a leader that stands still for 0.5 s resigns. | Every controller keeps them. | `Offers.N2262*` |
| N2264 | A controller that had been held up read every stale heartbeat before any entry of the log. | Heartbeats queued up to 128 MiB a thread, in the one queue of `controller`. | A heartbeat overwrites its agent's last. | `Intakes.N2264*` |
