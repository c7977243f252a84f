# K1, K2, K23 to K27, K30, K31, K35, K36, K46 and K49: older bugs of judging failures

The simulation and the runs on separate machines found these before 0.3.0. No code was changed for them. The tests are in `tests/known/test_open_health.py`, and are expected to fail.
The end of this page tells what has become of K26, K27, K30 and K31 since.

| Bug | What was seen now | Why it is open |
|---|---|---|
| K36 | An edge node and its switch lose the controllers, and its other link dies. Its chain is revoked, though it runs. It has a test. | The controllers hear just what they would if the node had died. Sparing a node while one of its links has no witness was tried. It failed three tests of the judge, since it leaves a dead node's chains `running` after fewer faults. Only heartbeats that are passed on over the plant's links could tell the two apart. |
| K31 | A step of the leader's monotonic clock by an hour moves plant time by an hour. An agent's step is now taken for its own stall ([N52](n52-pause-is-no-hang.md)); the seed that showed that half was not run again. | To the leader a step looks like its own pause, after which plant time must have moved. The wall clock cannot tell them apart, since Linux derives both clocks from one counter, and no agent's clock may move plant time. So a lone controller cannot avoid it. One of several would have to ask the others after every pause, before it repairs anything. |
| K30 | A follower passes a step of 120 ms on to its agents. On loopback that took a cut from the leader, whose next answer otherwise comes first. | A follower would have to give no time after any stall, until the leader has answered. That would only narrow it: a step that is shorter than the time between two of the leader's answers looks like any wait. |
| K27 | When the other agents stand still for 1.8 s, a dead node's chain is revoked after more than 2 s. It has a test. Heavy loss on the management network was not run. | A witness that wakes must wait, since the other end may be waking too. While all witnesses stand still nothing tells a death from a blackout, so no bound is possible. |
| K35 | Injected skews of 500 and of 5 µs were both noticed within 1.5 s, in two runs of two. `Measurement.ASkewOfAFewMicrosecondsIsFoundHoweverSlowTheHostsAre` holds that. | It no longer shows. Two hosts' real clocks can still differ unseen by a link's round trip. |
| K26 | With one follower stopped, and the other running for 1 ms in each 700, the repair waits until one recovers. It has a test. | Every commit needs that follower, and a verdict, a repair and a start are three in a row. Only acting before a commit would be quicker, and that breaks the promise of one order. |
| K1, K2 | Two runs in a network namespace with an MTU of 1,500 and a 2.5 s pause of the leader, on 8 cores of a busy machine, with no slow disk. With 60 agents, 4,000 changes a second and 400 Mbit/s there was one election and no false alarm. With 150 agents, 8,000 changes and 300 Mbit/s there was still one election, but 354 links were falsely accused, and the median wait was 20 s. No chain was revoked. | K1 did not show, so there was nothing to trace. The second run looks like K2, but whether the link or the processors were short is not known. No fix was tried. A test would take a minute and starve those beside it. |
| K23, K24 | Their tests are in `tests/agent/busy_agent_test.cpp`. | No fix was tried for K23. K24 is [mended](../many-agents.md#tables). |
| K25 | `Verdicts.K25…` in `health_test` lets the other agents in over 2.5 s, with no real handshakes. A dead node whose witness is heard from the start fails only after the last of them. | No verdict is final during the roll call, so that no chain is revoked while its other places are only unheard. [The line is now faster](../many-agents.md#handshakes), but that rule stands. |
| K49 | Its test has 200 watchers on a link of 2 Mbit/s. The second put took over 2 s in three runs of three. With `pfifo_fast` on the same link, all five puts were in time. | A controller does not know its link's speed. No fix was tried. |
| K46 | `OpenUpgrades` in `agent_test` shows the wait and the misses. | The lost cycles were 0.2.0's own, and the wait is the rule that nothing new is logged until an upgrade ends. The misses after a move to an earlier phase are still not traced. |

**In 0.5.0.** K46 has ended, since no cluster [runs by the rules of 0.2.0](../converter.md) any more. Its tests are gone.
K1 and K2 were [repeated and mended](../bursts-and-elections.md).

**K30 and K31 are mended by one rule.** A clock is in doubt after a gap of more than 100 ms, until another controller has answered a later ping. Meanwhile it sets no other clock and dates no entry.

| Option | Verdict |
|---|---|
| Forget the time after each stall, as after a restart | If all controllers stall together, the agents would have to vote, which takes a second of the two. Not built. |
| Stop the clock for the gap until it is confirmed | After a real pause, the backlog of heartbeats would seem to come from the future. Not built. |
| Agents follow a step only on two controllers' word | The log would still get the wrong time, and timed changes with it. Not built. |
| **Keep reading the clock, and only withhold it** | Chosen. A real pause costs one round trip. |

Some gap has to pass unasked, since a thread always sleeps between two events, so a shorter jump is a limit. I chose 100 ms, which is what agents call a step, and did not measure what a lower bound would cost a busy leader.
We later tried 30 ms. The seed with a jump of 57 ms then passed, and so did 150 seeds each of `--clocks` and `--drills`. It was not kept, since it only moves the limit, and its cost to a busy leader on real hosts is still not measured.
A controller that reaches no other cannot tell at all. The tests are in `Offers` of `health_test` and in `test_clock_limits.py`, and the simulation's `--clocks` now steps the leader too.

**K26 and K27 are limits of any system,** and promise 6 assumes both away. With one follower stopped, no decision can be saved on a majority faster than the other follower runs, and acting before it is saved breaks promises 1 and 3.
While all witnesses stand still or their reports are lost, a dead node and a live one send the controllers the same nothing, and revoking on that breaks promise 4. Their scenes are now in `tests/e2e/test_starved_hosts.py`, which demands the right outcome once the hosts run again.

**K49** has since [been mended](k49-streams-crowd-out-the-log.md).

**K23 in 0.5.0.** A flood no longer fills an agent's socket ([K5](k5-k6-open-guards.md)), and [too many real frames](../carry-limit.md#an-agent-that-falls-behind-anyway) are shed by priority. The marked test, with simulated frames, still fails.
It would pass if the neighbours called their links to the busy agent `degraded`, but that blames sound cables. It needs a condition for a node that is too slow, which was not built.

K2, and parts of K27 and K31, are listed again after [a second reading](../second-reading-of-the-excuses.md).

**K36 is mended** by [relayed reports](../../docs/internals/failures.md#relayed-reports). Only the reports on new silences are passed on, and not whole heartbeats,
which would flood the plant's links whenever all controllers are down. Its test is now in `tests/e2e/test_relayed_reports.py`, and the simulation has lost the excuse `looks_failed`.
A review found that the first version let any agent speak for any other. A relayed report now counts only while its witness's own heartbeat is late.
