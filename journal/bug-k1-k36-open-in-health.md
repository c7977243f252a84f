# K1, K23 to K27, K30, K31, K35 and K36: older bugs of judging failures

The simulation and the runs on separate machines found these before 0.3.0. No code was changed for them. The tests are in `tests/known/test_open_health.py`, and are expected to fail.

| Bug | What was seen now | Why it is open |
|---|---|---|
| K36 | An edge node and its switch lose the controllers, and its other link dies. Its chain is revoked, though it runs. It has a test. | The controllers hear just what they would if the node had died. Sparing it would leave a dead node's chains `running`. Only heartbeats that are passed on over the plant's links could tell the two apart. |
| K31 | A step of the leader's monotonic clock by an hour moves plant time by an hour. It has a test. An agent's step is now taken for its own stall ([N52](bug-n52-pause-is-no-hang.md)); the seed that showed that half was not run again. | To the leader a step looks like its own pause, after which plant time must have moved. It would have to ask the others after every pause. |
| K30 | A follower passes a step of 120 ms on to its agents. It has a test. On loopback that took a cut from the leader, whose next answer otherwise comes first. | A follower would have to give no time after any stall, until the leader has answered. |
| K27 | When the other agents stand still for 1.8 s, a dead node's chain is revoked after more than 2 s. It has a test. Heavy loss on the management network was not run. | A witness that wakes must wait, since the other end may be waking too. |
| K35 | Injected skews of 500 and of 5 µs were both noticed within 1.5 s, in two runs of two. `Measurement.ASkewOfAFewMicrosecondsIsFoundHoweverSlowTheHostsAre` holds that. | It no longer shows. Two hosts' real clocks can still differ unseen by a link's round trip. |
| K1, K23 to K26 | Not run. They have no test. | They need hundreds of agents or tens of thousands of grants, on a machine that does nothing else. |
