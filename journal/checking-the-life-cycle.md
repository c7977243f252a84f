# Checking the life cycle from outside

A tester that had not written [the new life cycle](one-change.md) checked it on the day it landed. The tester is a model. The machine had a load of 55 to 110 on 32 cores,
so this page says little about timing.

## The history checker

It knew only the rules of 0.4.0, and found violations in most runs of the new code. Each was held against the rules of changes.

| Finding | What was wrong | The rule now |
|---|---|---|
| A chain shows its older spec again, so a put "took effect twice". | The checker. | A status may go back only from an open change, and only to the committed spec. Before, any status with `failed_change` could have any spec. |
| A retire with `If-Match` changes a chain that says `retired`. | The checker. | It makes an open changeover's retire final, and its condition is checked at that revision. |
| A graph on trial is not `running` within 2 s of a failure. | The checker. | It must have an active grant that is clear of the failure by then. |
| A changeover puts a revoked chain, which goes on saying `revoked`. | The product, since mended. | As before. |
| A chain is displaced 6 ms before its fault. | The injector, which noted the time after the agent had answered. | A fault in the plant counts from before it is caused. That also shortens the two seconds. |
| Two tests wait for a snapshot for ever. | The ballast. The log now holds effects, and a refusal without a key has none, so it no longer filled the log of any run. | Its refusals have keys, and `test_three_controllers` fails if it has taken no snapshot. Snapshots are now 10 MB, where they were under 1 MB. |

Three excuses went with the rules that they served: for a timed change that was made unready, for a broken spec that says `running`, and for frames that an undo interrupts.
The room that a revoked chain lists as `reserved` is now booked too.

`rules/changes.py` has seven new rules, and `test_checker_changes.py` has a planted record for each:

- A change's state only goes forward.
- A change is whole or nothing.
- An aborted spec holds no grant that does not drain.
- Only a new put brings back a chain that a client has retired.
- A spec that has ended gets no turn from a source that is not named as `unconfirmed`.
- Nothing untried is committed, except by an operator.
- Each abort has the cause that it names.

In one short run with real programs they followed 53 changes to their end, of which 17 were aborted, and 56 ends of attached specs. No client ended a change by its id, so `campaign.py --changeovers`
now has one that cancels and commits at random. Two runs with it, one of them with real programs, had 66 aborts and no violation. An independent referee of ledgers accepted all 47 that were sampled
from two runs, at revisions with open changes or reserved room.

**Two wrong guesses.** I first demanded that a revoked chain reserve only what drains or is timed. A run broke that, and I took it for two revisions of one log entry. They were 9 ms apart.
The ledger revokes the old spec of a chain whose changeover is still preparing, in order to keep the two seconds. That chain says `revoked` with its new spec, and later runs with no further put.
`apply` waits through this and reports it rightly, but a client that takes `revoked` as final is misled. The checker accepts it for the open change's own grants only.
I also took any retirement of a newly added chain for its change's abort, which hid a client's retire that came first. It now needs `failed_change`.

## As a user

About 30 scenes ran on real processes, with cameras, models and PLCs as programs. They covered standbys, protection and graphs on trial, drains, dead nodes and dead programs,
restarts of agents and controllers, stopped lines, other periods and sinks, interruptions, supersession, and cancels around a set instant. A change was also restored from a backup in each open state.
They found [four bugs](bugs/n550-n553-rests-of-the-new-life-cycle.md), of which N550 was a loss against 0.4.0.

Two things follow from the rules, and may still surprise:

- `aborted` means that each camera has confirmed the instant at which it goes back. That instant can lie 0.1 s and two periods ahead, so the new model may answer a few frames after `cancel` has returned.
- Retiring an untested successor commits the rest of its changeover, so its predecessor stays retired. The manual now says so.

Two soaks of 80 s, one of them with faults, gave 43,452 results. No frame was wrong, repeated or untold. In 1.3% and 5.9% of the cycles on healthy paths, a result was missed outside a measured stall.
Most were models in Python that overran their 2.5 ms, and such overruns also made one protected chain pass its gap. I put that down to the load, and did not run 0.4.0 beside it.

The scripts of 122 earlier bugs ran on a build from before the new settling of scarce room. Of the 12 that did not pass, none is a regression of the life cycle:

| Bugs | Why |
|---|---|
| N5, N6, N12, N21, N22, N61, N79, N99 | They do not pass on 0.4.0 either. |
| N83 | It shows on 0.4.0 too. The slow sink gets its results in time and the chain is `below_promise`, but the script demands another state. |
| N11, N97 | They need a process of an earlier release in the cluster, or speak its protocol. |
| N68 | Its chains are now refused, since they need more than an agent's `carry_mbps`. |

## The replaced tests

I read the changed assertions of the end-to-end tests, and of most tests of the ledger, repairs, admission and health. For the agents' tests I read the changed names, and the assertions of about half the files.
Nearly all changes follow from the rules of changes, or from the end of mixed clusters. These did not:

| Test | What was lost | What became of it |
|---|---|---|
| `test_old_room`, spare memory | That no other chain gets room which the changeover has reused in part. | The rules keep the old room, so this was N550, which is mended. |
| `Changeovers`: the tests of timed changes after an undo, with N309's | That an abort leaves timed changes as they were, and makes a chain that it started early wait again. | Restored as `Changes.AnAbortLeavesTimedChangesAsTheyWere`, which passes. |
| `QuietStages`, `WayBack`: models that only skip | Such a model did not replace one that gave results. Now it does. | It follows from counting a stage's skip as a good answer. The changelog did not name the loss, and now does. |
| K30, K31, N99, N294 | They had left the list of open bugs, by a stated limit or a warning. | Another reading has listed them again. |
| K5 in `payload_socket_test` | It demanded that a forged flood be dropped early, and now asserts that it is not. | It is a stated limit, and no fix. I left it so. |
| K50 | A new place within two seconds for an old stage that fails during a trial. | That stage gets no frames, so nothing can judge it. The manual now states the limit. |

The tests of K9, K10, K11, K15 and K39 no longer demand that a camera which cannot hear does the right thing at once. They demand that it is named as `unconfirmed`, which is the new rule,
and all but K9's that it follows within 0.4 s. The changes to `test_certificates`, `test_export`, `test_retries` and `SickPrograms`, with K19's, weaken nothing.

## A second reading

I am a model too, and wrote none of this code or its tests. I only read, and ran none of these tests.

I compared the 66 numbers that had left the list of open bugs since 0.4.0 with their pages. For those of the agents and of repairs I also read the changes to their tests. I read the changed lines of
most tests that [the agents' list](changed-tests-of-the-agents.md) names singly, but not the groups that it names with a `*`. I read the changed rules of the history checker with their older tests, `rules/changes.py`,
all of `tests/converter`, and the changed excuses of the simulation. I did not read the checker's geometry (`ports`, `proof`, `topology`, `walk`), `shares.py`, `test_checker_changes.py` or the simulation's `ChangeRules`.

### Bugs that are on the list again

| Bug | Why |
|---|---|
| K5 | Nothing was mended. That a sender could fill the cable does not excuse a smaller flood, which only uses up the agent's time. |
| K40 | It is much better, but its test now allows what it used to forbid, and [another order of claims](reserve-claims.md) would spare the higher priority its 45 ms. That is a trade, and no limit of every system. |
| K28 | Its three tests in `tests/repair` are sound. But the simulation's `waits_for_an_agent` now lets a chain stay `displaced` with no bound, which the limits of the two seconds do not. |
| N314 | Its test was deleted because it no longer holds. 0.4.0 kept the old grant while the new one lacked an input of a join. No rule of changes gives that up. It has since been [mended](bugs/n314-marks-of-a-shared-link.md). |
| N360 | The conversion copies the old rows with no sink's name. If it named them once, no later swap could move them. |

K41, K70, N155, N251 and N342 are mended, and K11 and K37 were still listed. K50, N304 and the four bugs of a timed change's priority follow from the rules of changes.
No system could avoid N72, N339 or the rest of N274. N70 and N350 turn on facts that 0.3.0 did not store.

### Checks that are weaker than the promises justify

| Check | What it lets pass |
|---|---|
| Simulation, `gave_up_room` and `returns_without_its_room` | A revocation after an abort, whoever took the room. So the simulation cannot find N550. |
| Simulation, `looks_failed` | A healthy chain is displaced beside any breakdown next to an agent without controllers. That is wider than K36. |

These were in that table too, and have been tightened since:

| Check | What it let pass | Now |
|---|---|---|
| Simulation, `allow_for_unconfirmed` | Any misses once a source had been unconfirmed for 100 ms. | A source that is in touch gets 0.7 s at most, and only if a controller was harmed then. An operator's commit still excuses it. |
| Simulation, `has_broken_model` | A broken model on any grant, also of a spec without frames. | The grant's term must have begun. |
| Simulation, `may_stay` | A graph on a sick program, if any camera was stopped. | The stopped cameras must leave that stage with too few inputs. |
| Simulation, `Dues` | A duty that ends too early. | It works out the earliest end from the changes' instants. That found a retire which took back a whole trial's counts. |
| Simulation, `waits_for_an_agent` | Any displaced chain with an end without controllers, for any time. | It is deleted. Only a chain that says `unheard` may stay displaced. |
| Checker, `_judge_lateness` | A timed change that is never armed, after any fault anywhere. | The fault must lie on a new spec's paths. Faults of controllers, and of the management network on its paths, excuse only their own time. |
| Checker, `_abort_has_a_cause` | An abort after a fault on the old path alone, or beside any deaf agent. | The fault must hit a grant of the new spec, and a deaf agent must be on that chain's paths. |
| Checker, `nothing_untried_is_committed` | Sinks, late turns, and a stage with only another node, size, time or `params`. | Each such program needs a good answer in time, on its node and after the request. |
| Converter, `expect_kept` | Any chain with `failed_change`, and all grants. | It works out from the old ledger which chains are undone, and to which spec. Of the others it compares every proven grant. |
| `NorIsOneWhoseFallbackCannotReportItsStart` (K28) | An armed change whose camera loses the controllers. | `AnArmedChangeWhoseCameraLosesTheControllers…` has it. |
| `ANewStandbyDoesNotWaitForAQuietSpareCamera` (N342) | A standby that leaves a degraded link. | `DegradedStandby` has it. |
| `AChainGoesBackOnlyToASpecThatHasRoom` (N304), `DormantSpec.*` | An abort to an old spec that has lost its room. | `LostWayBack` in `repair_test` follows it to its end, with room and without. |

The checker's three have planted records in `test_checker_timed.py` and `test_checker_changes.py`.

The tests of K10, K11, K15 and K39 allow 0.4 s, so the manual now says that instead of "about 0.3 s".

## Two checks that a whole run of CI showed to be wrong

- `controllers_tell_one_history` demanded equal histories at one revision. But a follower adds the gaps that the leader could not measure a minute after the outage, with no revision, and once that fell between two reads.
  The rule now lets a later read gain a measurement, and nothing else. `test_checker_history` plants six other differences.
- Under ThreadSanitizer the ballast forced no snapshot within 40 s. The first answer was to drop that demand for sanitized builds, which a second reader, a model, rejected as weaker. The run now sends ballast until there is one.

A later run showed a third. A retire that made a changeover's retire final took two revisions, both with its message, and the checker held its `If-Match` against the second alone. It now takes two such revisions with one stamp as one.
