# One simulation for all features

This supersedes the scenes for protection, changeovers and timed storms in [cluster-simulation](cluster-simulation.md).

## The problem

Outside checks of 0.2.0 found a dozen broken promises that the long seeded campaigns had not. Each lay between two features: protection and a program that
loads, a cancel and an agent that is cut off, a pause and a handshake. The simulation had a scene for each feature, and no attached chain at all.

Reading it again showed a second cause, which mattered as much. **Its excuses lasted the whole run.** A chain that had ever touched a broken part, or
ever switched unready, could lose any cycle and be revoked at any time. `gap_us` was checked only in one scene, on chains that no client changed.

## The design

- **A seed draws its features**, in groups with a density each, so that some runs have three and some forty. A fixed chance of one half would give
  nearly every run several faults at once, and then no promise about a single failure would ever apply.
- **One oracle, `Outages`, says at each moment what a chain is promised.** It walks each grant with the true breakdowns, for each sink. A miss is
  allowed only while no grant delivers, and for a protected chain only up to its gap. Counts are read at the sinks every 100 ms, so a miss has a time.
- **Meeting is counted strictly:** both features happened, within 2 s, to the same chain. "Drawn in the same run" would be true of all pairs after 50 seeds.
- **Faults are aimed.** The first version struck at random, and held only 29 gaps against `gap_us` in 200 runs. Now the storm often waits for a protected
  chain to get a new grant, and strikes its path while it loads or just before its switch.

| Tried | Result |
|---|---|
| Judging each miss when it is read | A sink that has not heard of a retire counts misses and takes them back later. So they are judged at the end, and such a sink is not read meanwhile. |
| Failing a job that finds no free lane | Needs its own list of excuses. Letting it wait for the lane makes it late, and the one oracle finds that. |
| The real `Attachments` | It needs sockets and shared memory. The simulated programs stand behind `carrier::Host`, so the rules for a hung process are written twice. |

## What it finds in 0.2.0

The simulation was built on 796ca03, before any fix. For this table only, a violation was printed and the run went on, so that a frequent fault could not
hide a rare one. "Any" is seeds 1 to 3,590 with no option. "Aimed" is 400 seeds with `--with` the features named and no other kind of breakdown.
A message can have several causes. I read traces for about half of the rows. The others are matched to their fault by the message alone.

| Known fault | Its message | Seeds, any | Aimed |
|---|---|---|---|
| A token's name is used again | a revoked token has made a change | 1,226 | |
| Two messages are booked as one | overbooks; overbooks the reserve | 716; 687 | |
| A move drops frames that were sent | never heard of frame | 793 | |
| A source has two turns in a period | the source had instance N after M | 579 | |
| Versions alternate in an upgrade | is not of its present spec | 360 | |
| Two programs on one lane, and other lost cycles of attached chains | lost cycles on a healthy path | 162, nearly all attached | |
| A cancel retires a chain | is retired by a cancel | 67 | |
| Controllers that wake or restart blame healthy agents | is displaced, though its path is healthy | 31 | |
| ... and revoke | while a place for it is in doubt | 3 | |
| A stage that fails or overruns keeps its chains | on a failed path after two seconds | 24 | |
| Protection fails while a program loads | revoked by a failure that it was protected against | 17 | 2 |
| Delivery counts fall | went back | 13 | |
| A link that fails one way | more cycles than its `gap_us` | 6, of all causes | 7 |
| A timed change defeats `readmit` | is not admitted again | 5 | |
| A paused sink counts too few | has counted only | 3 | |
| A cancel stops a chain whose source is cut off | lost cycles on a healthy path | not told apart | 5 |

It also found what nobody had reported: plant time stepped back by the length of a pause that followed a restart of all controllers, an attached edit that kept
its grants lost a cycle, and one chain was given new grants without end.

| Not found | Why |
|---|---|
| The entry that aborts every controller | It is within reach, but needs one of two processes to die on one node and then the last on another, under a timed move with no third place. 2,500 aimed seeds did not. A ledger test holds it, and [a scene](coming-to-rest.md#the-entry-that-aborted-020) finds it. |
| A loading fallback disables the ready one; a timed switch on a fallback | Aimed runs passed `gap_us` once and twice in 400, but I could not tie those traces to these causes. Unit tests hold them. |
| Notices starve keep-alives | It takes 10,000 chains through one agent. Real processes only. |
| Reads and backups with a revoked token; a hung sink that counts as on time | They are in the HTTP server and in the programs' sockets, which are not simulated. |
| The pause with 574 agents and TLS, at its size | Six agents with slow handshakes show the same verdicts, but not the load. |

## Cost

About half of a run's time is the planner, mostly in searches that fail on a full plant. The simulation's own code is 3%. So full plants are drawn half as often
as other features, with 25 chains and not 40.

A run takes 0.6 to 0.7 s of processor time on a machine that is overloaded twice over, which gave 12 to 20 runs a second on 14 threads. **The aim of
200,000 clean runs was missed by far:** neither were there so many, nor are they clean.

## What it found while 0.3.0 was being built

| Found | In how many seeds | Mended by |
|---|---|---|
| The ledger took two instances of a chain with a frame rate for one seat, and overbooked a lane | 1 in 100 | Counting a seat for each instance |
| The planner read past the end of a grant that lacked only a process, and crashed its controller | 1 in 450 | Blaming the job's node. It has no test of its own. |
| Plant time stepped back after a restart and a pause | 1 in 200 | Taking it only from heartbeats that have not waited |
| A new attached chain's first frames were never told of | 1 in 10 | Beginning the sink's outlet at the instant of the trial or the timed change |
| A torn graph kept its dead grant | 1 in 250 | |
| A deaf node started fallbacks around healthy switches, which crowded out the one that was needed | 1 drill in 500 | |
| A move to another camera lost the cycle at its instant | 1 in 100 | More lead |

About half of all first reports were the oracle's own mistakes. Most had one cause: a sink counts a miss much later than it happens, when it learns which spec was due.

Excuses that were added, each for a reason of design: a stage that fails with no other place keeps its chains; a switch whose links are all really broken may be
suspect; a quicker spec's first results wait for the old one's last; a trial that a retire cuts short is not counted. A chain that is alone must be protected again
only if the plant has not changed, since it keeps its grant, and a fresh plan might have chosen another.

## What is open

Of 1,500 seeds with all features, 34 broke a rule. Of 1,000 without attached chains 7 did, and of about as many without graphs either, none. Seeds change with every
change of the product, so run a campaign to get new ones. The last campaign ran until all 1,482 pairs had met, which took 1,176 seeds, and 28 of those broke a rule. Not all of these were traced, and some may be the oracle's.

| Message | Seeds of 1,500 | What the traces showed |
|---|---|---|
| lost cycles on a healthy path | 14 | One cycle around two quick changes of an attached chain. A graph's upcoming grant that was made without a sink, and is not regrown before its switch. |
| never heard of frame; had instance | 12 | A chain that has no duty yet loses its grant. An agent that restarts within a period gives its source the same turn again. |
| more cycles than its `gap_us` | 3 | Graphs, where I looked. |
| has counted only | 3 | One cycle, at a graph's sink. In the drills also 16, when all agents stall just after a move to another sink. |
| a place for it is in doubt; the bytes of another frame | 1 each | The second is a join that gets frames of two phases during a repair. |

A move to another camera whose new path fails may give up its healthy old grant to fit the repair, and is then out while it loads. The promises allow that, since the
chain is displaced, but going back to the old spec would be better.

Seen once in other campaigns: a `readmit` chain whose distant timed put has no place stays revoked beside room, and a graph stays on a failed link for over 2 s.

Of 500 drills with `--rolling` on five controllers, 5 broke a rule. In three a chain stayed on its failed path for over 2 s; in the one that I traced, the final verdict
came 1.5 s after the fault. In one, a cut link made the healthy switch behind it suspect. One passed `gap_us`.

## Attached chains, once more

[Every frame](every-frame.md) supersedes this section: the outlet's cases and the slewing are gone, and its open list is done.

This supersedes the attached rows of the table above. The trace now shows each turn of a source and each word to a sink, which made most of these plain
within one screen. Each was replayed from its seed before and after the mend. They have no unit tests of their own, except the clock's.

| Message | Cause | Mended by |
|---|---|---|
| never heard | The old duty ended before the instant of a timed spec, and the outlet stayed shut. | Asking at each cycle whether a grant of another spec covers it, and not once at the end of the duty |
| never heard | Two grants were removed one after the other, and the one that was left for that moment had stopped. | A removed grant's cycles stay owed |
| never heard | A sink that a graph's grant is without knew nothing until the first duty, and skipped a frame between two duties. | The first duty names the trial's instant. An outlet that was just closed knows what it has told. |
| lost cycles, `overran` | The ledger seats frames by their first slot, and the carrier also by their end. A leap slot moved the end, so one booked batch ran as two and took another chain's lane. | Leaving leap slots out of a batch's end |
| lost cycles, one at a timed change | The instant lay within a frame rate's cycle, the old spec had had the source's turn, and the new one was counted for it too. | The new duty begins with the next cycle |
| lost cycles, `jitter` | After all controllers restart, the vote is behind by a heartbeat's journey, 2.4 ms in one seed. Agents went back one by one over 200 ms, and frames missed their slots meanwhile. | Going back by 50 us an answer |

Slewing at all times was wrong: an agent's own step of 1.3 ms then lasted long enough to fail its node. So it holds only after the controllers were silent.
It ends at 5 ms, since an agent that starts meanwhile takes the controllers' time at once, and would be out of step for over ten seconds. A vote that is
further behind still costs frames. The better mend is a vote that knows its round trip, which needs a new message.

The oracle was wrong three times. A link that has really lost datagrams stays degraded for five seconds by its own fault. A timed change may be retimed after plant
time stood still. And a source that is out of touch cannot be answered once its chain is no longer attached, just as when it is retired.

After these, 13 of the first 1,500 seeds with all features broke a rule, where 34 had before; other mends came in between too. Still open, of that campaign and the one before:

- A join whose one source is out of touch and keeps an older phase names the result by that source's instance.
- After a retire and a put with another rate, a sink hears `lost` for an old cycle that overlaps the first new one.
- A graph whose sources switch 400 ms after the named instant loses the cycles in between.
- An agent that is out of touch makes a timed change that was dropped, and the oracle does not know that spec.
- A timed change to another camera within a frame rate's cycle: both cameras send in that cycle, and the sink hears of the first only.
- A sink that a graph's new grant is without hears nothing of the trial's frames. Letting its outlet go back to the start of the new duty did not mend
  the seed, and was not kept. That campaign ran with it.
- Not traced: single lost cycles, one of them an overrun, and a sink that heard of one instance twice.
- A stage that hangs is judged failed only after 1.9 s.

## The last three, found by CI's own seeds

- A grant that joined a trial took the ledger's instant, though its source had heard late and switched a period later. The sink counted one cycle as lost
  (`--clocks --seed 18`). It now begins where the source really switched.
- An attached chain with a standby and full protection stayed unprotected on an empty plant (seed 114). The topology had a way around a switch, but no node on it
  had the program, so no standby ever fitted, and that need came before protection. It now takes fallbacks, or a standby that is not disjoint as a step towards a new pair.
- With real processes, a sink heard an instance twice in about half of the runs in which its agent restarted just after the chain began. Two fixes for frames that
  were never told had let an outlet begin in the past. Now no process calls a frame lost that was released before it began. The simulation's seeds had not shown it.

## The rules in 0.7.0

### Features

Most faults lie where two features meet. So each seed draws a random subset of all of them, which `mix.h` lists:

| Group | Features |
|---|---|
| The plant | A ring, a daisy chain or a tree, of three or four switches with an edge node and two devices each; empty or full |
| Chains | Protection, standbys, programs that load, memory, several stages, frame rates, attached programs, batches, graphs, `readmit` |
| Requests | Moves, also to another camera or with a gap; atomic and timed changeovers, with retires and successors; corrections, cancels and commits of open changes; making room; rebalancing; drains; plant changes; tokens; a restore |
| Breakdowns | Agents killed, paused, stalled, deaf or cut off; nodes and links that are silent, one way too; bad links; skewed and stepped clocks; programs that die, hang, fail or overrun |
| Trials | Stopped lines, whose cameras skip for seconds; cameras and PLCs whose programs are off; cameras that are cold or late; programs that crash with a frame in hand; new models that are broken; a hall that loses the controllers during a change |
| Controllers | Crashes and pauses of one or all; partitions; loss, repeats and reordering; slow, old, empty and damaged disks; clock steps |
| Time | Slow handshakes, and controllers and agents whose processors are busy. Such a controller takes time for each entry, and for each byte that it is told. |

Each planning job takes time. Snapshots, pieces and windows are tiny, so that their limits are reached all the time. A stage of an attached chain waits
for a free process and a free lane, so a job that was not booked makes another late.

Two features have **met** if both happened within two seconds, and to the same chain unless one concerns the whole cluster. A campaign prints its rarest
pairs, and with `--all-pairs` it then aims at each pair that has not met, until all have.

### What is checked

The same checks hold in every run, whatever it drew.

| When | Check |
|---|---|
| Each entry | A majority of disks holds it before anyone applies it. All members apply the same, and none aborts. A term has one leader. Plant time has not jumped. A revoked token changes nothing. |
| Each revision | No slot or memory is overbooked, by sums of messages, seats and the reserve that share no code with the ledger's. New grants pass the audit, and avoid a dead node whose links are in doubt. No request takes effect twice. |
| Each 16th entry, and each new plant | The whole ledger passes the audit. A second ledger, which was loaded from a snapshot at the last such check and has had the same commands since, is equal byte for byte. |
| A chain is displaced | A breakdown has touched it. A controller's own pause or restart is no reason. |
| A chain is revoked | No sink could get a result, its status did not promise protection against that part, and no place for it is in doubt without a cause. |
| A chain is revoked, too | A line of at most one stage has no place, even without the grants of later requests, readmissions and protection, and of the repairs that come after it. |
| A chain stays displaced | Its two seconds do not begin again, and it is not displaced two seconds after the last change of any breakdown, unless it says `unheard` or waits for room that its own change took. No repair is tried over and over while nothing changes, and no chain gets more than 20 in a second. |
| Each event and reply | It is the history's, is no older than what was committed when it was asked for, and shows no half of a change. Conditions held. One key gets one decision. |
| An agent takes a table | It holds the history's grants at that revision, with their terms, also if it was sent only what had changed since its bookmark. |
| Each read of delivery | No count has gone back, unless its agent and most controllers were lost since. |
| 2 s after a path fails | Its chains run or load elsewhere, or are revoked, if a majority worked throughout and nothing else was broken. So does an old spec whose move still waits. |
| At rest | All ledgers are equal byte for byte. Each agent holds exactly its grants. Every request has its answer, every order is confirmed, and only changes for a distant time are open. A `readmit` chain that fits is back, so is a graph's end, healing has ended, and a chain that is alone is protected again. |
| Each missed cycle | It has a reason at that time and at that sink, as below. No sink counted more cycles than were due, nor fewer unless it was killed. |
| Each call and result | A call in free room takes no booked lane. A frame that came in time is done by the end of its slots, unless its own host had trouble. No result comes before its `deliver_at_us`. |
| Each attached frame | Its source had one turn in that period. Each sink that it leads to heard its result or a cause, once and in order. No result is of an older spec than the one before. |

`Outages` knows the true breakdowns, and walks each grant with them. A sink may miss cycles only while no grant delivers to it, while its chain's status
says that a timed change is not ready, for a gap that the client allowed, while its status names a source that is out of touch as `unconfirmed` after an abort or a switch, or while an attached chain's first results of a quicker spec wait for the last of
the old one. A real frame is taken for one phase, so while the turn passes to a grant of another phase, neither grant counts as standing in for the other. If one part fails alone and the chain's status did not list it as `exposed`,
the misses must also keep within `gap_us`.

After a step of the monotonic clock that keeps plant time, which real hosts do not have, the checks of timing are off, and frames and counts are judged only up to the step. `gap_us` is not
checked for a skewed clock, and busy agents get 100 ms more. A campaign's counts that begin with `excused` say how often the checks let something pass, and name the open bug if there is one.

### The rules of a change

`ChangeRules` keeps its own account of the spec that each chain should have. It takes that from the requests, and from the states that their changes report.
It compares the account with each status, and with what the simulated programs have really done.

| When | Check |
|---|---|
| After each command | Each status has the spec and the timed change of that account. So a change is kept whole or not made, an abort brings the old specs back, and a retire holds. A chain is in at most one immediate change and one timed one. |
| While a change is open | The old spec keeps a grant, unless a breakdown has touched it or the client allowed an interruption. A timed change is armed a second ahead or aborted, and begins at its time. |
| A change commits by itself | Each source, stage and sink that differs from the old spec has answered a real frame of that chain since the request. |
| A change aborts | It was cancelled, superseded, or not ready for its time; or one of its models is broken, a changed camera has failed three frames, or a breakdown has touched one of its chains. A stopped line is no cause, and nor is a camera that is off or late. |
| Each frame and result | Its spec was in force. A spec that was retired, replaced or aborted has frames only while one of its sources is named as `unconfirmed`, and for 0.23 s more. Once a change says `aborted`, only a source that has failed may go on. |

### Large failures

No simulated plant has enough chains for a [crowd](../docs/internals/repairs.md#crowds). With `--large-failures`, one to three chains are one, and a pass's entries have one to four places. Only the priorities then count,
and a revocation beside room that opened during its round is excused and counted. Jobs run one after another, so only `LargeFailure.ThePlacesThatThreadsFindAtOnceFitTogether` has places collide.

### Passive switches

`--passive` makes some or all switches of a seed's plant passive, and gives some devices hosts. It draws from a random stream of its own.
CI runs 370 such seeds. Fresh ones [break a rule more often](running-passive-plants.md#what-is-open) than with an agent on every switch, mostly where a device changes its host.

### State

`--states` gives some stages state and some specs params, from a random stream of its own. Each turn keeps its own number, so the descent of every result is known. A sink's result must descend from
its last one. Half of the killed agents lose their files too. A state may begin anew only after a retire, after a spec that has no room for it,
or if such a loss meets a breakdown of the stage's own agent. The sink must be told.
The same check ends the scripts in `state_stories_test.cpp`, which draw new specs, aborts, restores, spare machines and losses of power one after another, on both kinds of switch.

### Scenes

A few promises need a set-up that chance would not give. These runs add their own checks to the others.

| Option | What happens | What must hold |
|---|---|---|
| `--contests` | An edge node fails, only some of its chains fit elsewhere, and new requests compete for that room. | No revoked chain has a place once the lower priorities and the newcomers are gone. |
| `--bad-links` | A link loses 10 to 30% of its datagrams, or delays them by 0.1 to 1 s. | After 4 s of loss or 1 s of delay it takes no grant. Its chains leave, or say that they cannot. A link with 0.5% of loss and 20 ms of delay troubles nobody. |
| `--regions` | Of six cells, five die one or two at a time, or most fall silent at once. | Each region is dealt with in its own 2 s. When most fall silent, a chain with no witness runs on and says `unheard`. |
| `--clocks` | The clock of an agent or a controller steps by up to an hour, around restarts of controllers. | Plant time does not jump. |
| `--shifts` | Every chain begins, changes and ends at a set time, also with no controller. | The sources release exactly the frames that were due. |
| `--readmissions` | A chain is retired from a full plant while revoked ones wait. | None stays out for room that is free, or that a lower priority got. |
| `--haste` | Five chains are edited, moved, timed and struck, each within a few periods of its last change. | No cycle is lost without a reason, or beyond `gap_us`. |
| `--waiting-moves` | An edge node fails while new specs load for up to 4 s. | The old specs are repaired, and no move costs its chain its place. |
| `--attrition` | The processes of one program die one by one, while its chains have timed moves. | No entry aborts, though grants that were booked no longer fit. |
| `--dark-zone` | All nodes of one zone fail at once, in two runs of five while no controller runs. | No chain that said it would survive that is revoked, or loses more than its `gap_us`. |

`--zones` gives any other kind of run the same zones, and chains that ask to survive them. The sums of the reserve are then kept for each zone too.
