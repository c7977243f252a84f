# N2382: a controller took a spare beside a host that it heard only through another

**Found by** an independent tester, which is a model, after [N2380](n2380-spare-at-a-restart.md) was mended.

**How it showed.** A host slept for 0.5 to 0.65 s, which its lease outlasts, while all controllers restarted and a spare was waiting. In 3 of 14 tries the PLC was served twice for four or five cycles.

**Cause.** After a plain restart of an agent nobody should wait, so a controller let a new process in at once if the registered one had no connection to it. It took that for a hang-up.
But the host had just woken and called another controller, which relayed its heartbeat. The same held whenever a host could reach only some controllers.

**Fix.** The shortcut needs a hang-up that this controller has seen, and no word of that agent from 0.3 s after its last one before. The 0.3 s are for heartbeats that are still being relayed. Otherwise the usual rule holds: the new process waits, and is rejected if the first goes on speaking.

**Cost.** If an agent restarts that had no connection to its successor's controller, the successor waits until 0.3 s after its last word, or 0.9 s at another address.

**Not chosen.** No shortcut for a process that has begun to wait. That mends this scene with no new field, but not a spare that calls a moment later. And it would hold up the successor of an agent that hangs and is then killed.

**What is left,** by reading: a running agent that drops its connection to one controller can be replaced there in the next 0.3 s.

**Tests.** `SpareHost.N2382*` and `Feeds.N2382*`, which both fail without the fix. With real processes on a busy machine, the tester's scene served nothing twice in 24 tries. `Feeds.ANewAgentWaitsForItsPredecessorOnlyWhileThatIsConnectedAndHeard` now lets its first predecessor really hang up.
