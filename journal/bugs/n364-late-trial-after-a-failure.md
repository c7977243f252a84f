# N364: a graph that lost its path waited for a trial's notice

**In 0.5.0.** Ended: a put no longer waits for a timed change, and the old version is repaired like any other. The test is no longer marked. The rest of this page tells of 0.4.0.

**Found by** CI. `test_real_programs` failed once in about 20 runs: "graph2 was neither running nor revoked for 2.18 s after the kill of s3".

**How it showed.** An attached graph with two cameras had a timed put for 1.5 s later, and got a plain put 10 ms before a switch died. Its remaining sink had no results from 0.4 to 1.8 s after the failure.
The repair went to the put's spec, which had no frames yet. That spec got them at 1.3 s. The timed put cut its trial short at 1.5 s, and passed its own at 2.18 s.

**Cause.** The put waited in line, since its trial would not have ended before the timed put. `begin_trial` drops that reason when the old spec's path fails, and names an instant, because the new spec is then the quickest way back.
With several cameras that is untrue, since they get a second's notice. Once the instant is named, only the new spec is repaired. So the second is added to the time that it took to notice the failure, and the timed put can then start the wait for a result again.

**Test.** `InLine.AGraphRunsWithinTwoSecondsOfLosingItsPath` in `tests/agent/open_moves_test.cpp`, marked as expected to fail. It has a longer period than the real case, so the notice alone takes it past two seconds.

**Two attempts, both dropped.** Each gave the cameras the short notice of a line, if the put begins only because the old path has failed. Each made the test pass. In the rig, at a period of 100 ms, a dead node then cost 4 or 5 frames instead of 13 or 14.

- The first left the put in line while a fallback or a standby had the frames. Such a chain then said `admitted` until its timed put, for up to 3.5 s where it had been 1.9 s. It was tried in 144 scenes.
- The second hurried those too. It was tried in 16 scenes.

Both lost frames that are not lost today. When one camera's agent heard 0.7 s late, a mere false alarm cost the graph 7 results. With the second, so did a failure that its fallback or its standby had covered.
That is what the notice is for, and a lost result is worse than a late status. Neither was run in the simulation.

**Repairing the old spec would not be enough.** A chain says `admitted` for as long as a put is in line. In the rig both specs lost one node, the old one was repaired and lost 4 frames, and the chain said `running` only after its timed put, 2.7 s later.
The fault test asks for `running`, so by its rule that fails too. **It can therefore fail again,** when a fault meets an attached chain with a put in line and a timed put about two seconds away.

**Not tried.** Keeping the notice, and repairing the old spec until the instant. That would shorten the outage, but not the wait for `running`.
The rig does not gather the reports of several cameras' agents, so it passes such a graph's trial too early. It could not show what the attempts do to a broken spec.
