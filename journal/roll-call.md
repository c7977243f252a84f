# The roll call

## The problem

With TLS, a pause of 3 s of all controllers displaced healthy chains, and revoked every chain of a node that had failed meanwhile. I wrote
`bench/controller_pauses.py` first, and ran release 0.2.0 with 524 agents.

| 0.2.0, a pause of 3 s | Result |
|---|---|
| One busy machine | All 1,268 nodes became `unheard`, and then 1,064 `unreachable`. `/v1/delivery` showed 190,440 cycles as lost, and 596 counts fell. |
| 36 machines, with one edge node stopped | All 8 of its chains were revoked, on a plant with room for 800 more. |

The leader held final verdicts back for a fixed 300 ms after waking. But agents hung up after 2 s, and needed over 3 s to get in again. The log
showed something that I had not expected: they did not come back at a steady pace. Handshakes were let in every 3 ms whether or not the
thread kept up, so hundreds were under way together, and a whole second passed in which 12 nodes returned.

## Options

| Option | Verdict |
|---|---|
| A longer fixed wait, or one that grows with the number of agents | It is either too short for a slow machine, or spends the two seconds on a fast one. |
| The shell tells the core how long its queue is | Exact for handshakes, but blind to a backlog in the sockets or at a relay. And one agent with a bad certificate, which tries ten times a second, would hold all verdicts for ever. |
| Measure each silence against the median of all agents' last words | Neat for a backlog. When most of the plant is really dead, that clock stops. |
| **Wait for as long as absent agents keep answering** | Chosen. It needs only the heartbeats, so the simulation runs it. Each agent counts once, so it ends. |

The quiet 300 ms that end it are counted in the stamps of heartbeats that were read, and not by the clock. So a thread that is starved halfway through does not
end it. The same rule covers controllers that were cut off and not paused: an agent that returns while most are absent opens a roll call too.

Three changes go with it.

- **An agent keeps a connection that the far host still acknowledges.** A paused process's kernel does, so after 30 s there is no handshake at
  all, and the failed node's verdict came 1.0 s after waking. A paused virtual machine does not, and takes the slow way.
- **The next handshake waits until its thread has taken the last.** They now finish one after another.
- **A chain waits for its only place while that is in doubt,** until 1.5 s after its own silence began. Its draft is made with the doubted parts open,
  so a true "no" still costs one search. Holding back the verdict instead would have delayed every other chain's.

## What I got wrong on the way

Each of these was found by the simulation or on the machines, after the first version had passed my own tests.

| Guess | What happened | Now |
|---|---|---|
| A switch that all its neighbours miss may be called `unreachable` during the roll call, at no cost. | A rescue that was installing there became stranded, and its chain was revoked after 47 ms. | The wait for a place in doubt covers it. |
| 300 ms of quiet mean that nobody is waiting. | With handshakes of 400 ms, the last agents became `unreachable`. | One that has not answered keeps its lease from the last answer on. |
| An agent that is heard through a relay is safe. | The relay crashed while the agent was still in the leader's own line. | It is not given up while newcomers still get in. I did not let that hold final verdicts: a restarted follower that becomes leader would have revoked nothing for 5 s. |
| The vote on plant time was another matter. | Heartbeats that had waited for a handshake set plant time back by 360 to 760 ms, and every link fell silent. | A vote needs two heartbeats that came apart and agree. |
| An alarm in a backlog is as good as any. | One of 45 ms, long over, displaced 7 chains. | A new silence needs a word from after the waking. |

## Counts that never fall

Controllers presumed the cycles of an `unheard` sink lost, and took that back. Now they presume only where the sink's neighbours miss it too, and only for cycles that
are 550 ms old, since a paused process still delivers its last frames. What is presumed stays. When the agent returns with other causes for the same cycles,
its controller adds only as many as are new. I first tried to put that into the merge between controllers, but then it depends on the order, and two reads at
once can each show what the other later lacks. Between controllers it stays the greater of each number.

A read of `/v1/delivery` now also waits until a majority has the counts on disk. Without that, the simulation made them fall in 2 of 1,500 runs, by
killing an agent and all controllers. The controllers' own reads every 2 s skip the disk, or each would sync beside the log all day.

The count that was "2 short after a pause" in the simulation had nothing to do with the pause. The sink's clock had jumped before it knew of the duty, and it forgot the
first two frames. An outside check also saw 2 too few after real pauses that ended in a revocation. In seven such pauses my counts were 0.3 to 1.8 below the time between
the two statuses. The wait for the first release and the unfinished last period explain up to 2, so that may be all it saw.

## Measured

All runs had TLS, 524 agents, 3,700 chains and three controllers on 2 cores each. Every other round also stopped an edge node.

| Run | Rounds | Revoked; counts that fell; invented losses | Rounds with healthy chains displaced |
|---|---|---|---|
| One busy machine, a tenth of the frames, before the relay's and the backlog's cases were mended | 50, of which 16 restarts; 218 chains on the stopped nodes | 0; 0; 0 | 0 |
| 36 virtual machines, the same build | 12 | 0; 0; 0 | 2, with 7 and 5 chains |
| The same machines, a later build | 12 | 0; 0; 0 | 3, with 6, 6 and 52 |
| One machine replaced, and all of the above mended | 12 | 0; 0; 0 | 0 |
| The same with no fault of the controllers | 12 | 0; 0; 0 | 0 |

I read the leader's verdicts for the five rounds. Each had a witness that had measured a silence of 44 to 83 ms. All but one of those links ended on the same machine, which also
had three such alarms before the first pause. The other came during a restart, and I cannot rule out that handshakes caused it. Several of the machines lost a tenth to a quarter of their
processor time to other tenants. The packets were not limited to 1,500 bytes.

After a restart, the last verdict on the stopped node came 3.3 and 5.2 s later, since 524 handshakes take that long on 2 cores. That is safe, but past the two seconds. Each
controller does all of them, though one connection for each agent would be enough to go on. Dialling the others later might gain two thirds, unless the controllers start one
after another, when all agents would crowd the first. I did not build it.

## Again on separate machines

34 virtual machines of 2 cores with an MTU of 1,500, the same plant, and a meter of stalls and of processor time on each. In the first 20 rounds nothing was revoked and no count fell, but seven displaced healthy chains, and one lost 192 cycles.

**The noisy machine was not the whole story.** No agents' machine stalled for more than 35 ms. There were two kinds of alarm, mostly towards one machine that held two area switches and ten cell switches.

| Kind | Evidence | Now |
|---|---|---|
| Within 4 s of a restart | Silences of 42 to 62 ms, just while that machine's agents shook hands with three controllers each. It was 60% busy at the median. | An agent that stands in line, with no controller, announces stalls of 50 ms. They fade like real ones. Eight restarts then had no alarm. |
| At any time | One link or a few, for 42 to 63 ms. Three came in 35 s before the first fault of the second run. | Nothing. They are the tunnel's, and the [learned wait](false-alarms-on-machines.md) is forgotten at each restart. |

**The lost cycles were a step of plant time by -100 ms** after a restart. The vote closes on three confirmed clocks, so I believe that their heartbeats had all waited equally long; I could not make it happen again. Logs of eight more restarts showed
the median 2 to 21 ms below the highest vote each time. A vote can only be too low, so a time that three voters and a quarter of all have reached now holds too.

**The verdict after a restart** waits for the last agent's first handshake.

| | Until the stopped node had `failed`, s |
|---|---|
| All controllers dialled at once | 3.3; 5.2 (above) |
| Dialled 120 ms apart, in each agent's own order | 3.1; 2.9; 4.0 |
| And an agent that is answered goes to the back of the other lines | 3.3; 3.4; 3.1; 3.0 |
| Without that, and with two threads for agents, on slower machines | 3.1; 2.6; 4.1 |

The second change made the order perfect and gained nothing: each controller let in only 90 agents a second. A handshake cost 5.5 ms on its one thread for agents, and 3 ms of that is P-384, which these hosts prefer. It also kept
an agent on one controller for longer, and the simulation displaced healthy chains in 9 of 200 runs with slow handshakes and a cut. It was taken out again. A controller with two cores now has two such threads.

So the two seconds were still missed after a restart with TLS, until [handshakes went by rank](#handshakes-by-rank).

With all of that, 20 more rounds on 34 other machines revoked nothing, lost no cycle, let no count fall and did not step plant time. None of the six restarts displaced a chain. Six of the 14 pauses did, 28 to 208 chains each.
But these machines stalled often, one of them 56 times for over 35 ms, and the meter had a stall on the accused machine in the same second for all but one of those alarms. One of four rounds with no fault of the controllers displaced 19 too.
The first false alarm after a start always costs displacements, so the aim of none can be shown only on machines that do not stall.

## Handshakes by rank

I logged each step of eight restarts on 34 machines of 2 cores, with 524 agents and an MTU of 1,500. Times are from the controllers' start.

| Step | Before, s | After, s |
|---|---|---|
| All agents stand in all three lines | 0.35 | Not read |
| The controllers have caught up, and have voted on plant time | 0.3 to 0.6 | 0.3 to 0.5 |
| Half of the agents have a first connection | 0.6 to 0.8 | 0.5 to 0.6 |
| **The last has** | **1.7 to 2.9** | **1.25 to 1.45** |
| The stopped node's chains run again | 2.76; 2.94 | 1.66; 1.65; 1.56 |
| It has `failed` | 2.44; 3.27; 3.45; 2.22 | 2.02; 1.79; 1.83; 1.88 |
| One controller has done all 524 handshakes | 2.9 to 4.9 | 2.3 to 4.7 |

The first four restarts give the ranges before. The two seconds count from the catching up, so the verdict took 1.3 to 1.55 s of them, where it took up to 3.0.

Neither the agents' pauses between tries nor the vote mattered. Each controller lets in about 120 agents a second, and its cores are full: 55% go to the threads for agents, about half of that
to P-384, and 20% to the machines' tunnel. A third of the agents each would take 1.45 s. The rest was the order. The controllers start 20 to 40 ms apart, the first got half of all first
dials, and its last ones were let in no sooner than at their second controller, behind agents that needed nothing.

| Option | Verdict |
|---|---|
| A cheaper curve | It would save a quarter of the time. The curve stays the host's policy. |
| Resuming sessions | It still pays for the key exchange, unless forward secrecy goes, and needs ticket keys that outlive a restart. |
| A verdict without waiting for all agents | Repairs already go ahead. But a revocation needs every place, and a repair needs each agent on its path, so in effect both wait for the last. |
| **The greeting says how the agent ranks this controller, and the line goes by rank** | Chosen. It takes one byte of the nonce, so 0.2.0 notices nothing. It does not depend on who starts first. |

I also deleted the head start of 120 ms, and measured the above without it. That was wrong. A try at a host without power lasts a second, and with all tries in step
an agent could take that long to find a controller again, which `--shifts --seed 119` showed. The head start is back, for that reason alone.

In the same step both ends stopped sending the authority's certificate, which the other has. I did not measure that by itself. The cost is still linear in the number of agents.

**The lone vote** on plant time waited a fixed 2.7 s for a second one. It now waits as the roll call does: until no new agent has called for 1.2 s, and 2.7 s at most.

## False alarms around the controllers' return

On the same machines, 2 of 12 pauses displaced healthy chains. I logged every silence that ended by itself: in the two minutes of pauses there were nine, of 43 to 74 ms, and in the next minute, with no fault, three of 73 to 85 ms.
So most are the machines' own, and not the pause's. Three changes followed.

| Change | Why |
|---|---|
| **The learned wait is kept in each controller's notes.** | It had reached 74 ms before the first restart, which would have hidden all but one or two of the nine. The ledger would have needed a new rule for a number that decides nothing. |
| **A silence must last 43 ms by the real clock too.** | Some reported silences were over after 41 ms. A witness counts in its own ticks, so that its stall is not held against others, and that clock catches up after a late tick. It then accused up to 9 ms too soon. This is how a stall of 31 ms can fail `test_faults`, and a unit test repeats it. |
| **For 10 s after the controllers were away, the leader acts only on `down`.** | See below. |

The last began as "wait the full 84 ms". On one overloaded machine that left 3 of 50 rounds with displacements. The log of the worst showed why no wait by the leader's clock will do: it acted on reports
that were up to 600 ms old and told of 44 ms, while it worked through its backlog. `down` is the witness's own measurement of 270 ms. Silences that are passed over still teach the wait. The price is an
outage of about 230 ms more for a crash in those 10 s. So the rule is narrow. It needs a gap of 300 ms in a plant that has chains, at a controller that leads within 900 ms of it. A new cluster and a follower that rejoins are not slowed.

I weighed two more, and built neither. Raising the wait at once to the longest false alarm would have hidden no more in that log, and one hiccup would cost 40 ms for half an hour. Letting every agent without a controller announce stalls would slow its switch to a fallback.

| 524 agents, TLS, 3,000 chains, 2 cores for each controller | Rounds | With healthy chains displaced | Revoked; counts that fell; lost cycles | `failed` after a pause; a restart, s |
|---|---|---|---|---|
| 34 machines, with the wait of 84 ms and no head start | 20 | 0 | 0; 0; 0 | 0.6 to 1.2; 2.3 to 2.5 |
| 34 others, the final rules | 20 | 0 | 0; 0; 0 | 0.5 to 0.8; 1.8 to 2.0 |
| The same, with no fault of the controllers | 16 | 1, with 10 chains | 0; 0; 0 | |
| One machine of 32 cores at a load of 107 to 171, a tenth of the frames, the wait of 84 ms | 50 | 3 | 0; 0; 0 | Up to 5.0; 4.2 to 5.8 |
| The same at 109 to 152, the final rules | 50 | 2 | 0; 0; 0 | 0.9 to 3.5; 4.8 to 6.4 |
| Again at 111 to 187, with the script mended | 50 | 1, with 7 chains | 0; 0; 0 | 1.1 to 4.2; 4.5 to over 7 |

Catching up took 0.4 to 0.6 s of each restart on the separate machines, so the slower ones only just kept the two seconds. On the one machine the controllers' cores were shared with compilers, and its times say little.
Both alarms of the fifth row followed one pause, during which two controllers went on logging. The script's signals had waited for its own reader, so that pause was too short to count as one. The reader now has its own process.
The last row's alarm came at a load of 187. The leader had read nothing from two witnesses for over 830 ms, and a report that is 900 ms old passes even then, in case its witness has lost the controllers.

**The rounds are 10 s apart, so the new rule covers nearly all that the script watches.** The row without a fault shows what is left: a stall that is longer than any before it still displaces healthy chains.

An ordinary crash costs what it did. `hollowmere bench --part outage --edge-nodes 40` ran six times before and after, in turn, on three idle machines of 8 cores. The p99 for one node was 80 to 90 ms before, and 80 each time after.
The other three faults had 90 to 110 ms in both. The simulation broke no rule in 1,500 drills, 1,500 rolling faults, 2,400 scenes and 3,000 mixed runs.

**The judge still has two reasons to wait for an agent,** and I found no one rule for both. `may_be_in_line` is about this controller's own line, and lasts as long as that moves. `may_be_changing_controller` is about another's silence, and lasts 600 ms.
Making the first depend on the second fails when a relay crashes, since its other agents go on naming it for 300 ms. The other way round, a region that dies with a follower would be judged a lease later. I ran neither.

## Controllers that fail in turn

`simulation --rolling --controllers 5` failed 6 of seeds 1 to 1,000, which release 0.2.0 had passed. Its longest passing repair took 1,890 ms. There were three causes.

| Seeds | Cause | Now |
|---|---|---|
| 102, 461, 475, 721 | A dead switch was `down`, and its links had failed. Then a roll call gave it a new lease of 900 ms as one that had yet to answer, and the next roll call another. | A node that was silent already gets none. It waits only for the roll call's end. |
| 284 | The leader was cut off from the agents. Two of them still subscribed to a silent controller, so nobody relayed them, and one cut link made both look dead. | A controller also relays an agent that nobody has relayed for 140 ms. |
| 137 | Not the roll call. A chain ran on its fallback when an edit gave up its protection, and the ledger dropped that fallback. | A fallback stays while it carries. |

I read the traces of all but 721. For 284 I weighed relaying every report of news instead. But relays leave in batches, so one end's report could still come alone.
A change in the messages gives each seed another run, so a seed that passes proves little, and each cause has a unit test. With all three mended, the longest repair
of those 1,000 seeds took 1,650 ms.

The changed runs then showed a fourth fault, in `--drills --controllers 5 --seed 345`. A leader that could send but not receive got no relays, and called a healthy
cell behind a failed switch `down`. Its successor committed that entry. A leader now calls the roll while it has not heard a majority for 140 ms.

Rolling seeds 236 and 254 then left a chain unprotected on an empty plant. I first blamed the retries' rest, but every retry ran and found no room.

| Seed | Cause | Now |
|---|---|---|
| 236 | The search for a standby did not find the one that the chain had lost. | That one is tried too, from `former_grants`. Only protected chains remember those. |
| 254 | The promoted fallback held room that every new set of fallbacks needed, probably on a link of 20 Mbit/s. | A chain with no protection left goes back to its former grant alone, and is protected in a second step. |

Both seeds kept their runs and now pass. These two causes have no unit test.

## Two more old words

Both came from the mixed simulation, and both are a backlog's word taken for a present one.

- An agent gave up its connection while that stood in line for a handshake of 275 ms. When its turn came, the old heartbeats on it counted as the agent's
  call, so the controller stopped waiting for it, and a healthy node became `unreachable` (seed 298 without attached chains and graphs). Only a fresh word counts now.
- All controllers restarted, and were paused for 2.9 s before their first count of the agents' clocks. The vote had closed by then, and half of the votes were a
  backlog's, so plant time went back by 371 ms (seed 1467). A stall reopened the vote only between two counts. It now does before the first one too.

## A region whose controller falls silent

Drill 734: a dead switch had cut a region off from its neighbours, and its agents all used one follower. That follower was then cut off. The leader called the
region down after 270 ms, though its agents need longer to turn to another controller. Now the ways to a node count against it only after that time, unless
somebody has been heard through its controller since. Waiting always would have been simpler, but would slow the verdict on every region that loses power.

## The rules in 0.7.0

### Counts

Controllers keep one record for each agent process, also on disk. Beyond 16,384, those of each node's older processes are added into one. A read asks every agent and a
majority of the controllers, takes the greatest of each number, and has a majority save the result. So no count falls, whatever disk a
controller came back with. An agent's new rows are taken only for chains that end at a device on its nodes, or have since its last tally.

While a sink's node is `down` or `failed` and the controller does not hear its agent either, the cycles that were due over 550 ms ago count as `lost`.
They stay so if the agent comes back with another cause. Cycles between a sink's last count (0.5 s or more apart) and its death are `unobserved`.
A silence counts from when the node's links fell silent. With no verdict, a new process's wait for its first table counts as `lost` if it is over 3 s.
A read waits for the [roll call](../docs/internals/failures.md#the-roll-call), and then for at most 2 s for the agents and 2 s for the disks.

### The roll call

An agent that a controller does not hear may only be waiting for it, in a backlog or for a handshake. So a controller calls the roll when it
has started or stalled, when it leads and hears no majority, and when an agent returns while most are absent. The roll call goes on while absent agents keep answering, and ends
when the controller has read heartbeats that were sent 300 ms after the last answer. Each agent counts once, so it does end.

Meanwhile links are judged as usual and their chains are repaired, but nothing becomes `failed`. An agent that has yet to answer keeps its
condition until 900 ms after the last answer. If all its neighbours miss it, it is `unreachable` until then. If it was the agents that were away, it fails as soon as its neighbours' word is final. A node that was
silent already is judged as soon as the roll call ends. So is one across passive switches that a restarted controller has never heard, and to which no path is open.
If every one of its ways is reported silent, its chains leave it even before then.
