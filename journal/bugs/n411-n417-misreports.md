# N411 to N417: answers that misled

**Found by** independent testers that are models, on 0.4.0. N417 failed `make test` once.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| N411 | Behind nginx 1.31, a changeover was made, but `apply` hung for 30 s. | nginx takes `102 Processing` for the answer, and the commands always asked for it. | They ask in `Connection`, which ends at a proxy. | `test_proxies` |
| N412 | Alerts resolved when the quorum was lost. | The rule dropped every series without a leader. | The recorded series keep their last values while no controller can tell. | `test_health` |
| N413 | `export` called a grant `active` ten minutes before its time, and gave it to TSNKit. | The ledger's reader leaves timed changes out. | The phase is `upcoming`. | `test_export` |
| N414 | After a change of `cycle_us`, a retry got 400 or `key_reused`, though its chain ran. | A key is bound to the spec as read, with its default period. | The plant keeps three former cycles, and such a request is read again with each. It can then change nothing. | `test_retries` |
| N415 | `what-if` and `drain` said that a node could go, though its agent also served the cameras' switch. | They knew nothing of agents. | They name the other nodes, and the chains that the whole agent would cost. | `test_shared_agents` |
| N416 | `history` said "lost node edge-1" when that node's only switch had stopped, in 2 of 4 runs. | A node is no better than its best link, so both fail, in either order. | The outage is put down to the switch. | `test_shared_agents` |
| N417 | `up` failed on a port that it had picked. | Any program can take a port between the choice and its use. | A new cluster starts over, up to five times. | `test_up_down` |

**Options that lost.** `keep_firing_for` ends after a fixed time, and delays every true resolution by as much. Binding a key to the request's JSON would be simpler than
former cycles, but no key that 0.4.0 has stored would match its retry. Failing the whole agent in `what-if` itself would give nonsense under `up`, where few
processes stand in for many machines.

**Wrong guesses.** I expected nginx to hold the event stream back in its buffer, and a 502 to pass for a refusal. Tests against 0.4.0 showed neither, so I took those
two fixes out again. Debian's nginx 1.22 does not hang on a 102, so the test also reads its log.
