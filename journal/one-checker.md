# One record, one set of rules

There were three outside checkers. `tests/faults` had 1,494 lines of rules, `check/` had 697, and the demo 311. Each had its own record, and the two in
Python had their own clients, stall meter and clock shim. `check/` was not in CI, so its real faults ran only when somebody thought of it. Neither knew graphs or
batches: [the third check](outside-check-3.md) needed a fourth harness, which was thrown away.

Now `tests/faults/checker` has the record and the rules, and `check/` is gone. Its plants, clients and faults are `real_faults.py`, which CI runs.
The first run of the merged checker with real programs [aborted all three controllers](outside-check-4.md).

## Which to keep as the base

| Option | Why, or why not |
|---|---|
| `check/`'s record, with a tally for each rule | Shorter, but it takes every call to be retried until decided. It cannot judge racing clients, `If-Match` or calls with no answer. |
| **`tests/faults`' record** | It finds a point in the one order for every call, and 72 tests spoiled it by hand. It lacked stalls, programs' turns and partial faults, which are new kinds of entry. |
| Also one injector | No. One runs several faults at once by asking who leads, and needs no root. The other draws its scenes beforehand, so that separate machines need no channel. They now share the recorder, the clients' base, the stall meter and the clock shim. |

The base tells specs apart by their deadlines, and `check/` needs twins with equal deadlines to see who took whose room. A label now does that for its clients.

## The rules, before and after

There are 52 rules now. All 31 of `tests/faults` stay, under their names, but for two: `no_switch_is_early` is part of `timed_changes_are_made_on_time`, and
`healthy_chains_lose_no_cycle` is `steady_chains_lose_no_cycle`. These were `check/`'s:

| In `check/` | Now | Which was stricter |
|---|---|---|
| No good request is called bad | `answers_are_well_formed` | The base: a timed change may not get 400 either. |
| An answer is in the ledger; a key's first decision stands | `answers_stand` | `check/`: a repeat must give the same revision. Added. |
| A change has an accepted call; only a chain with `readmit` comes back | `puts_have_a_cause`, `calls_are_linearizable` | The base |
| A revocation has a reason and frees the budget | `statuses_are_whole` | The base |
| An atomic changeover is consecutive; a read is never stale; the ledger is the sum of its revisions | `calls_are_linearizable` | The base |
| Every stream has each revision once, and the same | `streams_agree` | `check/`: all fields. Added. |
| The cluster came up; every controller answers at the end; no process dies by itself | `nothing_went_wrong` | Equal |
| Every revision fits | `nothing_is_overbooked` | Neither knew seats or messages. Added. |
| A ledger passes `verify` | `ledgers_are_proven` | New to the base |
| Nothing is granted without a quorum | `no_grant_without_quorum` | The base: it knows cuts. |
| A failed part, or a bad link, takes no new grant | `failed_parts_get_no_grant` | `check/`: 0.6 s against 2 s. It is 0.6 s wherever the leader's stamp can be trusted. |
| No clock moves plant time | `plant_time_is_steady` | New |
| Running or revoked within 2 s | `repairs_take_two_seconds` | The base: a client's put does not stop the clock. It now allows for `startup_us`. |
| No healthy chain is displaced, or revoked | `healthy_chains_stay` | New |
| No newcomer or lower priority has a revoked chain's room | `room_goes_to_the_right_chain` | New |
| A chain, or its protection, comes back when there is room | `waiting_chains_get_free_room` | New, and also for a graph's ends |
| The higher priority comes back first | `readmission_goes_by_priority` | New |
| A sink's good cycles never fall | `counts_never_fall` | New, and also for all cycles, each sink, and reads with unheard agents |
| A healthy chain loses no cycle; a running chain delivers; on time in 99.9% | `healthy_chains_deliver` | New. The base judged only its steady chains. A graph is judged sink by sink. |
| A protected chain is not revoked; the gap is at most `gap_us` | `one_failure_revokes_no_protected_chain`, `no_gap_is_longer_than_stated` | Both let go at any new spec. They now hold through moves, and for sick stages. |
| A status says what is exposed | `statuses_say_what_is_exposed` | The base |
| Timed: all switch together; only an accepted call ends it | `a_changeover_switches_as_one`, `timed_changes_stay` | The base |
| Timed: it is made, ready, not early, and in the ledger within 2 s | `timed_changes_are_made_on_time` | `check/`: 80 ms early against 1 s |
| Timed: the old spec runs before the instant, and the new one from it on | `timed_switches_are_exact` | New |
| History: every controller serves it and tells the same; each change, refusal and revocation is told once | `nothing_went_wrong`, and the three rules of `diary.py` | New |
| A stage gets its own frame; a result is what was sent | `payloads_are_true` | New, and also for joins and the program's name |
| Results come in order and once | `results_come_once_and_in_order` | New |
| A sink hears of every period, loses no result, and has it by its deadline; real frames leave a bad link | `healthy_sinks_get_every_result` | New |
| Those of `from_release.py` | The same script | It needs no record. |

Promise 8 had no rule for its sources, nor for a frame during a fault. `no_period_has_two_turns`, `healthy_sources_get_every_turn`, `each_frame_is_told` and
`specs_change_at_one_instance` are new, and so are `failed_trials_are_taken_back` and `revoked_tokens_get_nothing`. `check/spoil.py` spoiled a real record in 20 ways, by hand after a run of three minutes. Each way is now a test on a
scripted record, and all 109 such tests take 0.3 s.

One judge of `check/` was wrong. A revoked chain with a timed put is `admitted`, and a cancel leaves it revoked, as the manual says. That is no longer a new revocation.

Two things are allowed that the base did not allow, since it never met them: a chain with a seat may be moved, as merging does, and so may a graph that lacks an end.

## Stalls

CI used to drop a timed rule for a whole run after one stall anywhere: 4 ms dropped the gap's rule, so on a busy machine it never applied. `check/` let a stall of any
core excuse every chain. Now each violation asks for a stall on its own chain's path, in its own time, and [as long as it takes to cause it](../docs/internals/checkers.md#the-history-checker).

The meter reads how long each thread has waited for a core, 50 times a second, and adds the time that the hypervisor stole from the core on which it ran.
The sleepers that `check/` pinned to eight cores are gone: they measured their own lateness, and not an agent's. Threads of idle priority do not count,
or a planner in the background would excuse everything. At a load of 80 on 32 cores the agents' longest stall was 34 ms, and 99% were under 11 ms.

## Why the demo keeps a few rules of its own

`hollowmere demo` must work from the installed program alone.

| Option | Why not |
|---|---|
| The demo runs the Python rules | The package would need Python, and 2,400 lines of tests. |
| All rules in C++, inside the program | They would share the product's readers, model and mistakes. An outside check is worth something because it does not. |
| Rules as data, read by both | The rules are walks over histories. A language for them would be larger than both sets. |

What stands twice is small. The demo's verdicts on overbooking, delivery and the two seconds are the product's own audit and `replay`'s report, which users need anyway.
Its own rules are some 45 lines: the last answer for each chain is in the ledger, streams and ledgers agree, and a gap is within `gap_us`. The rest of `lab/demo`
causes trouble. The manual now says that the demo is no independent check.

Those 45 lines stay, but they no longer stand unchecked. `demo --record` writes its changeover in the one format, and its test holds that against the five rules behind the first three
verdicts. The first run broke `puts_have_a_cause`: the demo moves a chain back and forth between specs that the checker takes for one. So a recorded run labels each put, as `real_faults.py` does.
Then 15 small runs at a load of 100 on 32 cores passed all the rules of `calls.py` and `ledger.py`. A record with one revision taken out failed, and so did one with a swollen grant.
It cost 150 lines in `lab/`. The record lists no faults and no stalls, so the verdicts on time remain the demo's own.

## What it cost

The review hoped to save 1,200 lines. It grew by about 400 instead. The two had fewer rules in common than their sizes suggested, and graphs, seats,
the rest of promise 8 and 35 more tests came in.

## The rules in 0.7.0

### What a stall excuses

| To excuse | It takes |
|---|---|
| A displaced healthy chain, or a revoked one | An agent's stall of 34 ms, which with the 10 ms between keep-alives is 44 of silence, or of 890 ms |
| A lost simulated frame | An agent's stall of 240 ms |
| A lost real frame, where each hop allows 25 ms | An agent's or a program's stall of 15 ms |
| A gap that passes `gap_us` by n periods | A stall of over n − 1 periods |
| A late repair, verdict or timed change | Stalls as long as the excess, also of a controller, its disk or the recorder |

### What the demo checks

It books every revision again from the event stream, and compares all controllers' streams and last ledgers with the answers
that clients got. It asks for chains that are too large, on a node with a wrong clock and with no quorum, and expects no grant. It holds each
sink's gap against the two seconds, and crashes a node under protected chains while all controllers are stopped.
