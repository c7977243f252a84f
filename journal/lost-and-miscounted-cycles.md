# Lost and miscounted cycles in rare seeds

## The problem

After [the first campaigns](rare-seeds.md), about one new seed in 1,000 still broke a rule. This page has those that lost or miscounted cycles (N624), and N620.
Each was traced. As before, hardly any two had one cause.

## What was wrong in the product

The seeds repeat only on the commits of their day. The scenes are in `tests/simulation/counts_test.cpp` unless another file is named, and each was seen to fail without its fix.

| Seed | Effect | Cause, and the rule now | Scene |
|---|---|---|---|
| 544 | An outage of 110 cycles was not counted. | The sink's agent was paused while an interrupting grant came and went. Only a graph's sink counted a duty that no grant had announced. Now every sink does. | `sinks_test` |
| 961 | The same, for a duty that an abort gave back. | The sink took it for one that it had counted, since the generation was the same. It now compares their starts too. | `sinks_test`, which has run only with the fix |
| 74000859 | The last two misses were not counted. | A second duty with no cycle was settled at once, and closed the account with the first. | `sinks_test` |
| `--haste` 59 | `gap_us` said 0, and a cycle was lost. | The status of a changing chain left out the draining grants of the spec before the running one. | Yes |
| `--haste` 75000253 | The same. | A grant that was stopped before its first release counted as a second way for the last frames. | None |
| `--haste` 75001378 | The same. | A standby that loaded while its version began to run did not wait for the earlier frames before it reported. | None |
| `--haste` 75002032 | A `running` chain lost its first cycles. | A probe waited at the second stage while the first one's agent restarted. The answer now stops at a stage that is loading. | Yes |
| `--haste` 77000926, 77001017 | The same, for over a second. | A report was lost, the stage's agent restarted, and the source repeated the old report. A chain with programs to load now probes before each repeat. | Yes |
| 71002458 | Real frames were late on a healthy path. | A repair had taken the camera to an earlier phase. It was freed at once when an agent on it became unreachable, though the camera could not hear of that. It now drains. | `failure_test` |
| 71005090 | A retired chain lost its last frame. | The retire was committed just before its instant, and a new put cut the drain short. | Yes |
| 74001949 | A graph's sink lost the first cycles of a timed spec. | The spec had moved a second before its instant, but the overlap was counted from the first release. So it began on the old grant, which lacked that sink. | Yes |
| 71001105 and three more | An agent's table was not that of its bookmark. | A table's bookmark waits behind later briefings. The agent now has none until it comes. No harm was seen from it. | None |

## N620: an overload that kept itself going

An agent that is behind sends its keep-alives late. Its neighbours take that for a defect, and send notices and claims at once instead of with the next tick. That doubled the datagrams that it had to read.

I forced 1.1 ms for each datagram, and ran 80 seeds with busy agents, protection and attached chains.

| Design | Runs in which an agent fell 50 ms behind | Times that it was still behind 2 s after the healing |
|---|---|---|
| As it was | 10 | 58 |
| Repeat a defect only at ticks. Relays still hurry each repeat, so it was not kept. | 7 | 45 |
| **Hurry nothing to a neighbour that is behind** | 0 | 0 |

A neighbour is behind if its keep-alive follows a pause of two ticks and itself says that its host runs late. That holds for twice the pause, and 0.25 s at most. A dead or lossy link does not meet both conditions, so
its notices are as quick as before. A fixed budget of hurried datagrams was not tried, since it would delay the notices of a real failure on a busy link. A run whose overload does not end now fails.

## The checks

These are stricter, after [the second reading](second-reading-of-the-excuses.md):

| Check | Now |
|---|---|
| `note_overload` | An overload that outlasts the healing by 2 s is a violation. |
| `cover_of` | A loading fallback lifts `gap_us` only after an interruption, and only for a part that it covers. |
| `goes_back` | It holds for half a second, or while an unconfirmed source is out of touch. |
| `inherits_gap` | A failed program excuses only the sinks that get no results. |
| `Dues` | A sink must count a duty whose grant never ran, and the backdated cycles of a timed change that was not ready. |

These three took a failed path for a healthy one, and now let more pass:

| Seed | What the check had missed |
|---|---|
| 71000587 | A chain's only lasting grant was on a dead switch. It took the last two frames of a draining grant for a path, and so the revocation for a wrong one. |
| 71003360 | A retire was superseded, and the old spec came back with a repair that had yet to start. That was allowed only after a plain abort. |
| `--haste` 75000053, 75000954, 75002455 | A spec's last frame was on a node that died. A later grant of that spec avoided the node, but had never had that frame. |

## What is open

| Bug | What is known |
|---|---|
| N850 | In seed 71004834 an agent restarted, took its clock from one slow answer, and lost the controllers. It was 5.8 ms behind its neighbours, so real frames were late for half a second. The keep-alives show that lead, and an agent could correct its first clock by them. It has been [mended since](bugs/n850-first-clock-from-a-slow-answer.md). |
| N851 | In `--haste` 75001991 a node died after a new protected chain's fallback had answered its probe, and before its twin had. The source sends nothing on a grant that has not answered, so the fallback had no frame to carry, and the chain waited for a repair. It has been [mended since](bugs/n851-fallback-without-frames.md). |
| K44 | If the old spec's last result comes more than a period after the new spec's deadline, then one turn in each period, results in order and results on time cannot all hold. Only a refusal would avoid it, and programs for 0.4.0 make such puts. Where the new phase is free, the planner could shorten the wait by up to a period. |
| K11 | Two cameras that cannot hear of each other send two frames for one cycle, and a sink hears once for each cycle. Its two excuses stay, and were used 60 times in 5,197 seeds. |
| N75, N292 | Nothing was tried. |
