# A second reading of the changed tests

A changed test must be as strict as before, and somebody who did not write the change must check it. The reader was a model that wrote none of these changes.
It read what was removed or changed in `tests/` from 49728ada to 5f9e4e4c, and the changes of the simulation's checkers from 57dca15e on. [An earlier reading](second-reading-of-the-excuses.md) covers the rest before 49728ada.

It did not read new tests, recorded logs, most new checkers, or added passages past their first 14 lines outside the checkers. It read the product only where a verdict needed it, and did not replay the seeds for which a check was loosened.

## Weaker, and the product falls short

| Check | What passes | Verdict |
|---|---|---|
| Two hosts of a device, in `Accounting` | Results out of order (N890), and two turns or two words for a frame during an outage (N891) | Both break promise 8. They have marked tests, and now rows among the known issues too. |
| N57's marked test was deleted | A displaced chain says `unheard` for any time | It is not mended, but written into the promises as a limit. **Tightened:** some broken agent must really be out of touch. |
| Huge failures, in `RepairRules` | Any revocation beside free room | The promises except only room that opens after the search. **Tightened:** some room must have opened since the failure. That is still wider than the promise. |
| K44's marked test was replaced | One late result after a change to a shorter deadline | The old test asked for the impossible. The new one is exact. |

## Weaker, and now tightened

| Check | What passed | Now |
|---|---|---|
| `await_healthy` of the bed | Revoked, displaced and unprotected chains, and missing programs | Only the four kinds of problem that a busy machine causes |
| `test_packing`, a fallback that starts late (48b51b0e) | Any admission. It never looked at the fallback. | It checks the fallback's start and `gap_us`. |
| `test_told_truly.Package` | A third unit with the controller's credentials | It reads all units again. |
| `test_misses.Ages` | The word "median" was cut to shorten a line. | It is back. |
| `PortRules` | It booked 400 bytes of keep-alives where pulses take 800 or 1,200. | It follows the manual. |

These and the two tightened above raised no alarm in their tests and in the seeds of CI. None was seen to fail on a planted bug.

## Weaker, because the old check was wrong

| Check | Why |
|---|---|
| `ports.py` counts whole frames | A pacer cannot send part of a frame, and `MarkedFrames` holds it to that. A new test finds the least memory that `verify` accepts, 64,764 bytes. The checker had the same limit. |
| `ports.py` counts a frame rate's runs once (8344d77c) | They follow one another. But no test showed that this rule ever fires, and a new one failed: at 24 Hz the checker guessed two instances where the grant has three, and asked for 1,260 Mbit/s instead of 851. The reader made it count them, **and nobody has checked that change.** |
| `left_out` plans the leading spec | That is the one which lacks the end. |
| `boundary_before` (4b49edf4) | A condition is about the status before the command. A stale one still fails. |
| A late result does not disprove a drop | By promise 8 it is a miss. |
| `is_repeated_too_late` (bfafa6f6), `held_back` | The first needs a sink that has already heard `failed`. It does show that a stage can be called twice for one instance. The second is a new name for the same drops. |
| `loses_the_turn` | It applies only while the status names the camera as `unconfirmed`, under the same conditions as for other orders. |
| `awaits_the_turn` (d73382eb), `has_frames_alone` | Both need an old path that does not deliver. The first no longer has a bound of its own while the camera is unconfirmed. |
| An abort ends a chain's cover | Only if it returns to a camera or PLC that the failure has hit. |
| `stops` ignores a skew | Only if the path has no second clock. |
| A fault of one cable spares the way beside it; contests keep hosts off their cordoned nodes | The old scenes broke more than they told the checks. |
| 8 s in place of 4 to notice loss from pings | The rule needs 12 lost pings, and 4 s have too few to be sure of that. No promise names a time. |
| `test_packing`, an impossible survival time; the planner's test of slack | The old limits can now be kept. The first holds both sides of the new one. |
| Two tests of a spec's last frames; `test_page` | The assertions are the same, or longer. |

## Weaker, with no fault found

| Check | What is no longer tried |
|---|---|
| `check_ledger.py` judges each spec's pacers alone | The old rule was wrong. But a hosted camera has one pacer, and this checker does not ask whether the old spec's last run ends before the new one's first. |
| The dark zone has fewer protected graphs, and no storm of requests with graphs | With both put back, 79 seeds ran in 280 s and broke no rule. |
| A busy agent on a passive plant can always read its keep-alives | One that cannot is N61. The steady rate grows with an agent's ways, and nothing books it. |
| The sanitizers run 12 seeds of each long set | The ordinary build runs them all. |

The other changed assertions are as strict as before, or stricter. `RepairRules` still skips a revocation whose leading version was over. Without that exception, the 1,000 mixes of CI showed no new fault, but the rule would plan the wrong spec.

## A later reading, from 08ddaa71 on

Another model, which wrote none of these changes, read the changed tests and checkers, and most of the changes of the product. It ran no sanitizer.

It planted two faults in the agents: one lost cycle in each duty, and a fallback that never starts. On a busy machine, 14 of 16 tests that now allow for stalls failed as they should.
The drain in `test_commands` read its counts [too early](bugs/n1451-drain-test-read-too-early.md), and now fails too. The restore in `test_losses` passed, probably because it counts from a later cycle than the planted one.
The other verdicts come from reading.

| Change | Verdict for a machine that does not stall |
|---|---|
| `test_measure_host` runs alone, and stops the command (9f9c5a44) | Stricter. |
| Lost cycles and gaps allow for measured stalls (5b71cbc8, 549ed96f, 00927dc1) | As strict. In the end-to-end tests, a stall of any agent at any time counts. |
| Four tests silence a node in place of killing its agent | They still test what their names say. `test_healing` no longer tries a return to an agent that has restarted. |
| One agent in place of several (5b71cbc8, 71855bf6) | The assertions are the same. Two tests of `test_changeovers` that count lost cycles no longer send frames between processes, but others there do. |
| Waits after a stall of 34 ms (71855bf6, 489230c9) | As strict. On a busy machine such a stall is common, so `held_back` and the revision in `test_certificates` may go unchecked there. |
| `test_changes` ignores lateness, `test_programs` waits for its messages, `test_late_news` goes by the revocation's date | A little weaker, in what the tests are not about. |
| The checker's rules for room, two cameras and edits (00927dc1, 9b8c8fc2, baf995b7) | Weaker, because the old rules were wrong. The rule for room starts anew after any state but `displaced`, though only `running` needs that. |
| An overload has two seconds from a restore (33f1c152) | Weaker, because the old check was wrong. A run that ends within those two seconds does not check that overload. |
| Each cycle of an interlude may count once (eedd9b59) | The upper bound is wider by those cycles and one more. Two scripts hold the counts exactly. |
| `ways_test` without `next_link` (1cadb05f) | As strict: a switch must still have one port for each tree and receiver. |
| Stints (b1f0d057) | Stricter: two excuses are gone. |
| States after a loss of power | Stricter: no reset in place of two. The new excuses need the new fault and a broken witness together. |
| Twelve seeds of each long set under a sanitizer | No promise is checked less, since the ordinary build runs all seeds and demands their paths. A memory error on a rare path can pass. |
| An hour for long tests under a sanitizer (3ed0e5f6) | As strict. The limit only ends a test that hangs, and CI does not run those tests under a sanitizer. |

The reader also suspected that a chain which is put again through another host would lose its first frames in silence. Two scripts showed that it does not, since its first instant is named far enough ahead.
