# N364: a graph that lost its path waited for a trial's notice

**Found by** CI. `test_real_programs` failed once in about 20 runs: "graph2 was neither running nor revoked for 2.18 s after the kill of s3".

**How it showed.** An attached graph with two cameras had a timed put for 1.5 s later, and got a plain put 10 ms before a switch died. Its remaining sink had no results from 0.4 to 1.8 s after the failure.
The repair went to the put's spec, which had no frames yet. That spec got them at 1.3 s. The timed put cut its trial short at 1.5 s, and passed its own at 2.18 s.

**Cause.** The put waited in line, since its trial would not have ended before the timed put. `begin_trial` drops that reason when the old spec's path fails, and names an instant, because the new spec is then the quickest way back.
With several cameras that is untrue, since they get a second's notice. Once the instant is named, only the new spec is repaired. So the second is added to the time that it took to notice the failure, and the timed put can then start the wait for a result again.

**Test.** `InLine.AGraphRunsWithinTwoSecondsOfLosingItsPath` in `tests/agent/open_moves_test.cpp`, marked as expected to fail. It has a longer period than the real case, so the notice alone takes it past two seconds.
