# A change is one object

## The problem

In 0.4.0 a put overwrote a chain's spec before the new one was proven. Three kinds of undo then tried to get the old one back: the ledger's for one chain, the leader's for a changeover, and the
command's. Each was a second request that could be refused. A chain had five places for a spec, and each place needed its own rules for repairs, drains and protection.

We knew from the count of bugs. Mending 127 found 240 more, of which 70 were regressions. A reviewer, which is a model, traced 127 of the last 234 bugs to 12% of the code, and proposed this design.
[The manual](../docs/internals/life-cycle.md) describes what was built. This page has the choices that the proposal left open, and where we left it.

## Choices

**A chain's record holds its versions, and a change only names its chains.** The proposal kept the new versions in the change. But agents, repairs and statuses all ask by chain, and one revision of one chain is what the feed sends. With versions in the change,
a report on one of 10,000 chains would have copied the whole changeover, or needed a second table with revisions. The ledger instead counts how many of a change's chains are ready or proven.

**The status is a sum of the versions, made when a command publishes its draft.** Clients of 0.4.0 keep their fields, and the planner, the feed and the outside referee keep reading one list of grants. The other option was to show versions in the API, which would have broken every client for no gain.

**A request that cannot fail later is committed at once.** Adds, edits and retires have no old version to go back to. To take them through four states would have tripled the log entries of the usual request. They still get an id, and are listed among the recent changes.
So a new attached chain is not on trial. It says `admitted` until its checklist is settled, and names what is untested.

**Simulated chains that a changeover retires give their room to it.** They have no programs, so there is no trial to fail. To keep their room would have refused the changeovers of every full plant that 0.4.0 admits.

**An attached chain that a changeover retires keeps its state until its source has stopped,** and says `retiring`. The first version said `retired` at once, as 0.4.0 did, to spare scripts that read the answer to a changeover.
But a change can stay `preparing` for hours, and the chain would have driven its PLC all that time while its status said that it was over. A simulated chain drives nothing, so it still says `retired` at once.

**One number for all orders.** Whenever the term of a grant that a source already has changes, the chain's `order` becomes that revision. The feed asks the source's agent, which answers after that batch and keeps no state for it. The alternative was a revision in each heartbeat.
That costs nothing to send, but it says only what the agent has received, and not at which instance a late source switched, which the sink's duty needs.

**The duty follows the frames.** 0.4.0 kept a tentative duty during a trial, and counted its cycles when the verdict came. Now the duty passes at the switch, and an abort passes it back as a new duty. Nothing waits for a verdict.

**A failed change that interrupted stays on `trial` with a `reason`.** It cannot be `aborted`, since the old specs do not run, and to call it `committed` would commit something that failed. It ends when `apply` puts the old specs again, when the program is mended, or by `commit`.

**Timed changes do not merge, and evict nobody.** That withdraws the rights behind N326, N327, N338 and N359.

**Superseding passes unchanged chains on.** The plain rule, abort and then open a new change, would switch 499 sound chains back and forth to correct one. Chains for which the new request asks the same keep their candidate and its checklist.

## The search

`tests/changes/change_search` runs the real ledger through every order of two requests, one fault and all reports, in 50 scenarios. It has retires, cancels, commits, timed changes, dead sources and restores.
It visits about 980,000 states in 32 s on four threads. It checks that the old room is kept, that no grant is freed while a source may send on it, that a change ends whole, that nothing untried is committed, and that no state is stuck.

It found two faults in the first draft, which 23 scenes written by hand had not:

- An abort did not wait for the source of a chain that had left the change by a retire. The change said `aborted` while that source could still switch.
- A put and a retire whose put had not begun could end half made.

## Wrong guesses

- That the ledger would shrink. It has 8,630 lines against 8,589. The old rules, the handover and the undo went, but the ledger now also does what the agents' verdicts, the undoer and the command did.
- That a version without frames could be settled exactly like one with them. It must not promote its fallback, and it is never revoked.
- That the ledger alone could choose whom to interrupt. See [changes-for-clients](changes-for-clients.md).

## What it costs

`bench --seed 8377 --part outage waits rate`, on 0.4.0 and on 71a5df55 alternately, on a 32-core machine that ran nothing else. Every check passed, and no chain was revoked.

| Measure | 0.4.0 | The first whole version |
|---|---|---|
| Decisions a second | 36,457; 38,306; 37,199 | 30,923; 30,749; 31,895 |
| Request to `admitted`, median, ms | 1.56; 1.58; 1.57 | 1.65; 1.70; 1.60 |
| The same, p99 | 2.70; 2.67; 2.70 | 2.83; 2.79; 2.76 |
| Request to `running`, p99 | 8.1; 8.1; 7.7 | 8.4; 7.9; 7.8 |
| Outage after the loss of a node, p99 | 70; 80; 80 | 80; 80; 80 |
| Of eight nodes and the leader | 100; 110; 100 | 120; 110; 100 |
| Of a switch | 130; 130; 140 | 130; 140; 130 |
| Of 40 nodes | 150; 160; 160 | 140; 160; 160 |

The rate is 17% lower. Each retire and each move now has a confirmation, which is one more command and one more revision. That is what makes a retire or a cancel true when it is reported.

With [the log of effects](effects-log.md) (a7624e77), the same method gave 24,574; 27,071; 28,517 decisions a second, against 36,550; 37,742; 38,178. That is 28% lower, and misses the aim of 5%.
The leader's `controller` and `decider` threads are then both full. In a profile of the decider, encoding the effects takes 30%, publishing drafts 35%, and freeing drained grants 13%; no single function stands out.
Nothing was tried against that, since wrong answers are still open. The first thing to try is fewer revisions: a simulated chain's confirmation could share one with the end of its drain.

With the final solve and the planner's changes too (d3d954a7), the whole of `bench --seed 8377` gave this, by the same method:

| Measure | 0.4.0 | d3d954a7 |
|---|---|---|
| Chains held on the tree | 4,504; 4,492; 4,493 | 4,498; 4,494; 4,509 |
| Decisions a second | 35,071; 38,433; 35,795 | 27,794; 25,803; 25,415 |
| Request to `admitted`, median, ms | 1.74; 1.61; 1.81 | 1.82; 1.90; 1.98 |
| Outage after the loss of a node, p99 | 80; 80; 80 | 80; 80; 80 |
| Of eight nodes and the leader | 100; 100; 100 | 120; 100; 120 |
| Of a switch | 140; 130; 140 | 150; 140; 150 |
| Of 40 nodes | 160; 150; 150 | 150; 140; 150 |

So the wait is about 10% longer, and two of the four outages by one or two cycles. Neither has been traced.

## Tests of the ledger and of repairs that changed

Each of these tested a rule that is withdrawn. [changed-tests-of-changes](changed-tests-of-changes.md) has those of the API and the commands.

| File | It demanded | It now demands |
|---|---|---|
| `succession_test`, three tests | The handover's fields, when a put follows another or the ledger's time is behind. | The same outcomes, by orders and confirmations: the camera that has the duty goes on, and no spec takes over early. |
| `timed_test`, the tests of a lost reservation | A timed change takes the repair of a lower priority. | It evicts nobody, says what hinders it, and gets room that opens. Those that only varied whom it evicts are deleted. |
| `timed_test`, cancels | A cancel is refused in the last second, or while its source is not heard. | It decides, and the change stays `aborting`, with its grants booked, until the source confirms. |
| `timed_test`, a revoked chain with a timed put | It says `admitted` (K20). | It says `revoked`. |
| `timed_test`, a reservation on a failed node | It stays booked. | It is freed. |
| `waiting_move_test`, the stranded timed chains | A timed change whose camera is out of touch is made. | It is armed when the camera is back, and otherwise the old spec runs on. |
| `restore_test` | A chain on a node that has not been heard since says `running`. | It says `admitted`, and names the node as `unconfirmed`. |
| `repair/graph_test`, one cancel | It is refused while any source cannot hear of it. | The change is `aborting` until all sources have confirmed. |
| `escape_test`, N342 | Expected to fail: a graph leaves a degraded link while a spare camera is quiet. | Deleted with the field that it set. A migration now waits for no idle entry. |

Three of the testers' scenes of 0.4.0 still show what they were written for, since the new rules ask for it.

| Scene | The rule | The test of that rule |
|---|---|---|
| A broken model interrupts a stopped line, and `apply` has stopped waiting | An interruption has no way back in the ledger. | `test_an_interruption_that_fails_with_no_command_waiting_is_not_committed_and_says_so` |
| A timed spec loses its only place, and takes the old one's at the instant | An armed timed change is made. | `Changes.AChainWithNoPlaceLeavesATimedChangeButAbortsAnImmediateOne` |
| N326 | A timed change evicts nobody. | `LostReservation.EvictsNoRunningChainAndSaysWhatHindersIt` |

## The rules in 0.7.0

### Drafts

A command edits a *draft* of the chain, and publishes it. Publishing works out the orders and each version's state, and sums the versions up in the status that
clients see. The ledger counts how many of a change's chains are ready or proven, and gives the change its next event when all are. So a report on one chain costs
the same in a changeover of 10,000.

### Migrations

That holds while a source's or a sink's program is missing too: word of each period still passes the new grant, so its agents report it and find its checklist idle.
`ledger/grants/roster.h` grades them. Two grades have a silent part and still work, so they are replaced as in a drain: *carried*, by a fallback, and *torn*, a graph in which some sink still gets results.

### If old and new do not fit together

The change is then refused. Try [`--make-room`](../docs/applying.md#making-room), or let a new product's chain keep the id of the one that it replaces: a chain shares slots with
its own next spec if the period and the phase stay. An atomic changeover may also take the room of the simulated chains that it retires.
No other request, repair or drain gets any of it until the commit. After an abort those chains are `displaced` until the new specs have drained, and then get their room back,
also on a cordoned node. If that room has failed or is drained, they are repaired or revoked. A put of such a chain may use that room only with `--interrupt`, since its old spec is to run while the new one loads.
A put that would keep a new chain in that room after an abort is refused with `change_open`.

`--interrupt` lets a change take the old room of its own chains, and of the attached ones that it retires. To swap a model on a node with no memory for both, use
`--atomic --interrupt` with all the chains that use it there. Only the chains whose room is needed are interrupted, and the others run until the switch. The interrupted ones have a gap, which counts as missed cycles, and **the change
cannot be aborted or cancelled**. It still has a trial. If that fails while `apply` is waiting, `apply` puts the old specs again, and waits up to its `--timeout` for a program that has crashed. If it fails later, the change needs attention, and you apply them yourself.
If a new spec loses its place before the switch, such a change waits for room. Correct it, or retire that chain.
A change that replaces it while it is open has no way back either. To avoid that, `commit` the first one before. Otherwise that says `aborted`, and lists under `left` the chains that still have its specs.
