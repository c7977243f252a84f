# Every frame, by one rule

This supersedes the sink's outlet and the two cameras of [one-instance](one-instance.md), and the slewing of [mixed-simulation](mixed-simulation.md#attached-chains-once-more).

## The problem

With attached lines and no graphs, 27 of the first 3,000 seeds broke a rule. Twelve were a frame that a sink never heard of, or heard out of order.
Two rounds of mending such seeds one by one had only halved the rate. The outlet followed one spec's cycle numbers, and had a case for each
way to begin, to end and to pass to other cycles: `successor`, `first`, `owed_us`, `watched_from_us`, `ended`, a table of closed outlets. Each decided
whether a frame that had really come was told at all, so each wrong guess lost a frame.

## Options

| Option | Why not |
|---|---|
| The source numbers its frames, and the sink tells of the gaps | A gap shows only when a later frame comes, and a sink must hear of a dead path within a period. So the sink has to guess anyway. It also changes the parcel's head, which 0.2.0 must read. |
| The source sends its switch down both paths | The same: it is lost just when it matters. |
| A duty from the trial's first instant | A duty also starts the counts, and a late source would count misses that were none. |
| **Separate what is told from what is expected** | Built. |

## The rule

A turn or a word *follows* the last if its name is later and its cycle is another (`carrier/instance.h`). A source gets a turn only if it follows. A sink is
told whatever comes, if it follows. So no guess can lose a frame that came, or tell one twice.

The guesses live in `carrier/forecast`, and decide only how long a frame waits for earlier ones, and what a frame is called that never comes. Each spec
has a term between its two instants. The sink's place is a time, the end of the last word's cycle, and no longer a cycle's number. A late source then needs no
case: its next frame simply follows, and the new spec is expected from the end of that cycle.

The rewrite passed all 230 tests of the agents at its first run. It saved no lines, but the outlet's state went from 14 fields to 6.

## What else the campaigns found

Each has a test of its own. They were written from the traces, and most were not run against the code from before the mend.

| Found | Mended by |
|---|---|
| A new camera was cut off from the controllers just as its instant was named. The old one stopped, and the chain was out until the cut ended, with every path healthy. | The two hear in turn: the old one is told only when the new one has answered. Late news now gives an overlap and never a gap. It costs a commit and 100 ms. |
| A timed change fell within a frame rate's cycle, and both specs had a frame in it. | The instant moves to that cycle's end. The ledger's `first_due` went. |
| A timed change that came nearer began a period late, since its source still went by the first release that it had reported. | It goes by the instant. Every retimed change had this fault. |
| A source's agent restarted during a first trial, and gave a turn again. | A new process takes its first table's sources to have had their turns for a period. |
| A source had its turn, and then its grant stopped. The frame vanished. Every retire did this, and the oracle excused it. | It goes on as news. After a retire the sink also expects one period more. |
| A retire during a trial left its cycles in no count. | The sink gets a duty that begins with the first frame that comes. |
| A chain that was admitted again by itself had no trial, so its sink expected nothing. | It has one, like any first grant. |
| A cancel was accepted up to 0.9 s after its source was cut off. | It waits until each source has been heard since it came. |
| A drain waited for ever for a chain whose frames fail everywhere. | A new grant will do if for 0.9 s it has brought only programs' faults, and no other grant a result. |
| A new spec's repair gave up the old grant that worked. | That grant stays, so the chain goes back to it. |
| A hung stage got 0.9 s to come back, after the second in which it had hung. | Its absence dates from the hang. |
| One of two processes died. A turn waited for the other, ran in another chain's slots, and made that chain overrun. | Such a turn must end within its own slots. |
| A move to another phase booked its program's only process while the old grant still had it. | The planner counts a chain's own calls, unless it shares their slots. |
| An agent paused for 27 ms. Its neighbour called that "only late", so the fallback never sent the three real frames that it kept. | A real frame goes on as soon as a defect covers its arrival. |
| A source's clock was minutes ahead when it heard of a trial, and it waited that long to report. | A step of the clock decides such instants again. |

### Plant time

Several seeds lost cycles to `jitter` for up to eight seconds, and in one plant time stepped back by 110 ms. The slewing of the round before had treated one
cause, the vote. But every controller's clock is behind by a journey, also that of a follower that has restarted in foul weather, and it set agents back as if it
were exact. Slewing then kept an agent whose own clock had stepped out of step for longer.

Now each answer says how far behind it may be, and nobody is set back within that. A leader closes its margin after 2.8 s, at the agents' median. The slewing went.

## What I got wrong

- I let bad news be final if the spec had one grant. It had come on a second, which had just been removed. That alone broke 9 of the first 130 seeds.
- I gave overlapping terms to the newest generation. A timed change is older than a put that comes after it.
- I took a spec to go on while any of its grants did. A failed trial's fallback has no instant, so its term hid one period of the old spec. Real processes found that.
- Moving a timed instant to the end of a cycle makes it depend on the present spec, so a later put moves it again, either way. Sources followed neither move.
- With the margin, an agent whose clock had really stepped came back only to its edge, 20 ms ahead. A step now gets no margin.
- I meant to let a neighbour tell a cut-off source of a cancel. That needs a new record, and does nothing for a chain within one agent.

## What cannot be had

Two cameras cannot agree on an instance without hearing. If the old one hears late, both send, and the sink hears of one frame for each period. The other
choices are a gap, or two words in a period of which one is the old program's. The oracle allows this only for frames past the named instant. If the
two specs share a stage's slots, the first frame to come has them.

A source that loses touch in the milliseconds between its last word and a cancel's commit still switches. So does one whose timed change a retire has ended.

## Changes on full nodes

Ballast fills the lanes until one more chain is refused. A change that needs a second grant retires some, and ballast then takes what is left. So the nodes are
full at each switch. Without that no change of phase, period or node fits at all.

In virtual time, `changes_test` makes 1,000 such changes with news up to 250 ms late. Seven seeds had 29,000 to 37,000 frames each, all heard once and in order.
The stricter test found one fault that the old one had not: a sink called a late source's next frame lost before the slower new spec's first could come.

`bench/attached_changes.py` does the same with real processes: 3 controllers, 6 agents and 69 programs, on three nodes of one lane with five turns of 20 ms
in a period. Each turn works for 8 ms. The machine had a load of about 60 on 32 cores. Each run made 1,000 changes, about 167 of each kind.

| Run | Lanes booked at a change: median, least | Frames of the changing chains, and of ballast | Not heard once and in order | Turns that overlapped |
|---|---|---|---|---|
| At normal priority | 100%, 90% | 8,215 and 9,018 | 0 | 4 of 16,342 |
| Under `chrt -f 5` | 100%, 87% | 8,035 and 8,468 | 0 | 0 of 15,695 |
| At c9e11ba with seed 5, at normal priority beside six runs of real faults | 100%, 83% | 6,821 and 6,453 | 0, but 7 overran | 12 of 12,492 |
| The same under `chrt -f 5`, partly beside `make demo` | 100%, 90% | 6,960 and 6,733 | 0 | 0 of 12,855 |

In each of the first run's four overlaps, the first turn had begun 14 to 22 ms late. Nothing makes a turn wait for another program's, since a program that overran could then
take its neighbour's slots. So one turn at a time holds only while the host is less late than `wcet_us` leaves room for.

## The last campaign

`simulation --with attached --without graphs --seed 2000001 --runs 7000` at 802461f broke a rule in 6 seeds, where 27 of 3,000 had at the start, under a looser
oracle. **That is one in 1,170, and far from 200,000 clean runs.** Five threads of a saturated machine gave 4 to 10 runs a second.

| Seed | What the trace shows |
|---|---|
| 2004710 | A repair's grant runs beside the fallback that carries the chain, and 32 frames overrun. Their jobs overlap on one node, so it is probably one process booked for both. |
| 2001530 | An agent's clock steps by 56 ms, under busy controllers. Afterwards one frame in five is late. It has probably stayed within the follower's margin. |
| 2006095 | A sink gets a result of a spec that the chain never had, just after a retire. Probably a timed change that the source had begun. |
| 2000548 | A simulated chain loses one cycle when a handover follows a move within 10 ms. |
| 2005068 | A sink does not hear of one frame of a chain that changes its phase. Not traced. |
| 2004795 | One lost cycle. Not traced. |

Seen in earlier campaigns, and not mended:

- A fallback that is replaced just as its twin's node dies is removed with frames on it, which costs a cycle more than `gap_us`. It should drain.
- A first trial begins while its sink's agent is out of touch and its path is dead. The sink cannot know of those frames.
- A follower passes a step of its monotonic clock on to its agents for up to a few heartbeats, and real frames miss meanwhile. The oracle allows that for 0.7 s.

## The seeds of all features

I traced 29 seeds of attached chains, nearly all at 13f5722. They came from the campaign of all features, from seed 9,000,001, from the list above, and from about 2,000 runs
`--with attached`. I had hoped for one rule behind them. There was none: they had ten causes in the product, and the commonest had four seeds.

| Seeds | Cause | Mend |
|---|---|---|
| 9007058, 9009943, 9014278, 3000606 | A put came just before a timed change. The instant is aligned to the present spec's frame rate, so the put moved it, either way, though its spec never had the source. The sources could not follow in time. | The instant goes by the spec that has the source. It moves only when a trial begins, and the sources then have their notice. |
| 9001886, 3000852 | A follower's clock jumped, and came back only to the edge of the leader's margin. Its agents stayed 20 ms ahead for seconds. | Followers share the agents' rule: a jump gets no margin. |
| 3000404, 9016712 | A new table starts every grant again. A source that had had its last turn, a period ahead, released that frame once more. The copy was late, and its news overtook the result. | A start never goes back over a release. |
| 9005552 | A join that lacked an input sent no news, and the sink had not heard of the first instant. | A join gives up at the end of its slots, and says `lost`. |
| 30 | The sink had not heard of the first instant. The second frame failed, and its news, which needs no slots, came before the first one's result. | Bad news after a gap waits until the frame before it is overdue. |
| 9001811 | A former camera heard late, and its frame took the stage from the new camera's. The two had different phases, so both were booked. | Only frames of one phase are rivals. In slots that they do share, the former camera gives way. |
| 9003064 | A graph became a line. Its two cameras had only 100 ms to hear, since the notice went by the new spec alone. | Either spec's cameras count. |
| 9014351 | A failed timed change was taken back, and a repair began before the instant of the return, so the source had two turns in each period. The spec that was taken back was known by its later generation, and a timed change is older than a put that follows it. | It is known by its last instant. |
| 9003832 | Two grants of a chain had one process, for different stages. See below. | Calls add up as lanes do. |
| 9013713 | A fallback that drained kept a notice from its successor further upstream. | Mended with the same fault from real processes. |

Each mend in the table has a unit test, and all nine failed with the mends taken out. Seeds below 9,000,000 and 32001062 are of campaigns that aimed at attached chains, most of them on later commits.
Two of these causes repeat old mistakes of mine: generations do not order specs, and a guess about the instant must not depend on a spec that may never run.

### One process for two stages

A chain counted with the most calls that any one of its grants made in a slot. That is right for one stage on two grants, and wrong for two stages.
The planner had been taught to count a chain's own calls, but grants that come back from `home` or `former_grants` pass only the ledger's check.

| Option | Verdict |
|---|---|
| Teach those two paths as well | The third such patch, and the ledger could still overbook a process. |
| Add up all of a chain's grants | A move in the same slots, or a standby, would need two processes. |
| **Count what a grant needs beyond the others, by the rule for lanes** | Chosen, from feature version 2. One fallback counts at a time. |

My first version let the old grant's job stand for the new one's whatever its program. An upgrade then fitted on a node that did not have the new program, the
ledger turned it away, and the put was planned again for ever, in 3 of about 450 runs. The one run of 250 that had shown it before I landed, I had put down to another's fault.

### A step within the margin

With those mended, the commonest cause was a monotonic clock that stepped by 7 to 14 ms soon after an election (9018486, 10000763). The new leader says that it may be
20 ms behind, so the follower was never set back. Its agents followed it, and one chain lost 50 frames in a row.

| Option | Verdict |
|---|---|
| No margin | That set every agent back after a restart of the controllers, which is why it is there. |
| Call it a jump if the speaker's time falls against this clock | It needs a threshold, and the clock then loses the lead that it rightly had. |
| **The margin excuses only the lead that the clock had over this speaker before** | Chosen, for agents and followers alike (`ClockFollower`). A new term or a new table begins anew. |

Both seeds pass with it. Seed 2001530 does not, so my guess that it had this cause was wrong.

### Where the oracle was wrong

| Seeds | It now allows |
|---|---|
| 9001534 | Any camera of a graph may be the one that is out of touch as a retire ends a timed change. It had looked at the first. |
| 2006095, 9020855 | The same for a source that has its turn before the news of that retire has come. |
| 9010701 | A timed retire counts from its instant, for a source that is out of touch. |
| 9015623, 9011915 | A sink is owed no word of a camera that does not lead to it. |
| 8000076 | A camera that the status lists in `without` may be out of phase. Its sinks must still hear of each period. |
| 3001278 | An old spec's repair may be taken back in its two seconds, though the chain is not displaced, since its new spec has a place. |
| 9020122 | A displaced chain may be out also if its failed grant is gone before a draining one stops. |

### Still open

After the last mend, `simulation --with attached --seed 8100001 --runs 700` broke no rule, in 1.2 million frames. That is too few runs to show a rate, and far from 200,000.
These seeds remain.

| Seed | Cause | What would mend it |
|---|---|---|
| 9019466 | A first trial begins while the sink's agent is out of touch and the path has just died. | The source could send its instant along the path as soon as it hears. That is a new kind of parcel, and still fails if the path died a moment earlier. |
| 9018150 | A graph's camera is cut off until the instant, and switches a cycle after the other. | Nothing: see [graph-faults](graph-faults.md#several-real-cameras). |
| 7000379 | The same, for a second, as a line becomes a graph that can spare that camera. The ledger dates the switch by the last camera, so a sink counts 52 of the old spec's cycles as lost. | Date it by the old spec's cameras alone. Not tried. |
| 32001062 | A first trial cannot end, since its source is out of touch. Its grants then fail and go, and the sink expects nothing more. | A duty for such a trial. |
| 6000086 | A false switch starts one fallback, and a real failure another of the same chain, in the same reserve. Three frames are lost. | [The same as between chains](link-notices.md#on-separate-machines). |
| 2001530 | An agent's clock steps by 56 ms, and one frame in five stays late. | Not traced. |
| 3001001 | An agent's clock steps by 12 minutes while a program has a turn, so its hang seems old, and the chain is revoked at once. | Real monotonic clocks do not step. |
| 2004795 | A line loses three frames at a time, with no news, beside a bad link. | Not traced. |

## The rules in 0.7.0

While a chain has grants of two phases, its camera's one turn in a cycle stays with the old grant. In a migration it passes at a cycle that source and sink
both work out from the old grant's end (`protocol/grants.h`). After a failure it passes as soon as the ledger says so (`ledger/grants/turns.h`).

Sources and sinks keep one rule (`frames/instance.h`): each turn or word has a later name than the last, and lies in another cycle. Whatever
reaches a sink is told by that rule. Its *forecast*, from the instants of the chain's specs, only says what to wait for. A sink hears that a result is missing some time after the last one that the chain's grants
and the last link's profile allow: half a period, or as long as its frames may be late, but by the deadline. A result that comes after that counts as `host_lag`.
When plant time goes back, the carrier serves nothing until it has passed the last instance that it or its former process has served (`ends/time_reached.h`).
After a boot it goes by the time that the agent has last saved on its disk (`agent/time_marks.h`). The controllers name each **era**, a stretch in which plant time has not gone back.
If the saved time is of another era, the carrier waits until 10 s past it.
A stage's skip on a grant that has yet to give a result waits for the answer of one that has, but never until the deadline. A result that lacks an input waits likewise for a grant whose last one had it.
