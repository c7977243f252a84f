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
