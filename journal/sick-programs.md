# A program that is there and does no work

**The problem.** An engineer's trial found three silent faults. A model that gave up on every frame kept its chain for 101 frames, with a healthy copy
ready and `protection: edge`. A hung model cost a second at `gap_us` 0. A sink that was stopped for 10 s was "Healthy", and then got 98 stale
results with no cause. The history had none of it.

## Whose fault is a failed frame?

One node cannot know. With one chain on it, a broken GPU and a camera that sends rubbish look the same.

| Option | Why not |
|---|---|
| After some failures in a row, count the program as dead | One bad camera then kills the program on each node in turn, and gets itself and its neighbours revoked. |
| Judge only a chain on a node, and not a program | The sick node is then idle, and so the planner's first choice for the next chain. |
| Replay a kept frame to test the program | It takes a lane that is not booked, and a model that overruns would harm the GPU's other programs. |
| **Doubt first, and condemn only on another node's word** | Chosen. |

Only the chosen one was built. It has three steps, and each is harmless if the doubt is wrong.

1. At the first bad frame the agent turns a protected chain to its fallback. That only sends frames twice. The notice is never `confirmed`, so a bad camera
   cannot take the reserve from a dead node.
2. After 0.4 s in which all its chains failed, the program is `degraded`. The ledger already knew that word for links: no new grants, and chains leave
   if they can. A new grant starts only once a result has passed it, so the attempt to leave is itself the experiment. It took three lines in the life cycle.
3. The leader compares the nodes' streaks. Failures on the same chain at the same time clear both. A success elsewhere, beside 0.9 s of failures, makes it `failed`.

On a busy host, with six agents, a 50 ms period and 40 ms of jitter on each hop, an unprotected chain went without results for 650 ms when its stage failed, 650 to 750 ms
when it overran, and 650 to 750 ms when it hung: three runs each. A protected one lost no frame to a failing stage. The mill's graph lost 300 ms to a hung one, with a `gap_us` of 400 ms.

A sick program with no other node therefore keeps its chains, flagged. Revoking them would gain nothing, and be wrong if the camera is at fault.

**Wrong guesses.**

- I first meant to condemn as soon as the other node succeeded. But a host that stalls for 0.4 s would then cost its other chains their places, and a dead
  program gets no frame with which to show that it is well. A silent node gets 0.9 s, and so does this.
- The first live run blamed the camera for 0.2 s before it blamed the model: a streak was long enough to be reported before it was long enough to judge.
  Frames are now blamed only after 0.9 s.
- Two bad frames a minute apart looked like a long streak on a fallback's node, which sees nothing in between. A streak now ends at a gap, unless the source said that it had nothing.
- At first a program that served any chain well was cleared, and the camera blamed. But with two GPUs in a node and one gone bad, one chain gets the bad process every time.
  So a single chain may try another node too. The ledger keeps it beside the program, and the planner closes that node to that chain alone.
- Streaks were kept by chain. In a graph, seven cameras' good frames then "proved" that the node of the eighth was sick. They are now kept by stage. And a graph that can
  spare a camera does start on the other node, so it would have moved at every retry. A streak that began after the frames were blamed is therefore never held against its node.

**What is left.** Nothing shows that an idle program has recovered. After 30 s it may have chains and fallbacks again, and needs attention until one frame succeeds.
If two of three nodes are sick at once, a chain may take that for its own fault, and tries again 30 s later. Of two processes on one node, the one that
fails gets frames only while the other is busy. Its chains leave if they can, but it is not named.

## Did the sink take it in time?

Results used to wait in the sink's socket, where the agent could neither see nor change them.

| Option | Why not |
|---|---|
| The header and the module mark what they read late | Needed, but programs built earlier would stay blind, and the counts would not know. |
| A new record that says "taken" | The same for old programs, and one more wake-up of the agent for each result. |
| Count the sink's answer | It comes when the sink asks for the next, so a sink that writes to a slow disk would miss every cycle. |
| **One result at a time, and at its deadline ask the kernel whether it is still unread** | Chosen: `SIOCOUTQ` on the agent's end. |

The engineer's script, with the previous release's Python module: 97 of the 98 stale results now come as `late`, 98 cycles count as missed, and the history dates both ends.
The one that was already in the socket is marked only by the new module. In the same run the failing model cost its protected chain no frame, where it had cost 101.

## A graph that never left

Two branches of a graph called one program on one node, and only one branch's frames failed there. The graph stayed for good, and its cameras got the blame.
The first guess was the streaks or the verdict, but both were right: the program was in doubt for that chain. Mending a graph kept each job whose program was
*ready*, while the ledger takes only grants whose programs *serve* the chain. So every repair kept the same jobs and was refused. Mending now asks what the ledger asks.
In one run with real programs on a busy machine, at 100 ms a frame, 13 results lacked the camera before the graph had moved.

The fallback seemed unused, but its stages did run. The sink still got the grant's own result, whose join had gone on without the failed input. That is not mended.

## Smaller things

- **"Nothing this period"** travels as an empty frame with a mark, and not as news of a fault. News is not kept for fallbacks, so during a failure the sink would have heard `lost`.
- **`mlockall(MCL_FUTURE)`** fills every new mapping, or refuses it. `PROT_NONE` stops the filling but still counts against the limit. Mapping one page, unlocking it
  and growing it with `mremap` escapes both.
- **`--program-group`** failed because an owner may give a file only to its own groups. It may name any group in the file's access list, so the unit needs no change.
- **Real-time throttling** has no cure in a process. On a core of its own a stage needs no such priority, so the manual no longer advises it. The warning is untested, since this machine does not throttle.

## Two nodes that fall sick within a second

`test_a_chain_leaves_a_stage_that_fails_overruns_or_hangs` failed once in a full run under TSan, and in 2 of 42 runs side by side. In the one that I traced, the chain
had moved, and its new node fell sick within a second of the old one's last failure. The frames were blamed. `has_excuse` then excuses every later streak for as long as the
frames stay blamed, so no other node is tried after 30 s, though the manual says so. The chain stayed for all of the test's 180 s.

It then failed CI. The judge lacked one fact: the new node *had done well* on frames that the old one failed on, so those two failures cannot have one cause.
A streak now carries the last good one before it. Two nodes' failures clear each other only if neither did well while the other failed, and the lasting excuse holds
only for a node that has not done well since the frames were blamed. That is the graph which spares the stage, and must not wander.

| Option | Why not |
|---|---|
| Only end the lasting excuse | The test would pass, but the chain would be out for 30 s. |
| Any good frame after the other's first failure parts the two | A camera that is good for one frame in ten would try another node twice as often. |
| The agent reports the good streak as one of its own | It would also count as proof that the first node has failed, and proof can revoke. |

None of those three was built. The test is unchanged.

## The rules in 0.7.0

### What the controllers and agents do

| What happens | Then |
|---|---|
| A stage fails or overruns one frame | A protected chain turns to its fallback, within `gap_us`, until a frame succeeds again. No chain moves. |
| It does so on every frame of a chain, for 0.4 s | That chain tries another node, and moves if its frames succeed there. If chains of higher priority use the failing copy too, room elsewhere is kept for them until each has had three frames to show whether it needs it. |
| It does so for all its chains | That copy also gets no new chain for 30 s, or until you restart it. If there is no other copy, its chains stay. |
| The same frames fail on that other node too, and on a third if one has room within 2 s | The pictures are blamed, and not the nodes. The chain stays, and tries another node every 30 s. A graph that can spare the stage moves once, and then stays. |
| A copy fails all its chains for 0.9 s, on frames that succeed elsewhere | It counts as dead, for those 30 s. |
| A chain's frames take over 1 ms longer than declared, twice with fewer than eight sound calls between | They go early only alone, and only where their real time is free. One call alone clears the other chains of their batch. |
| They do so a third time, and that is more than their booking has to spare or makes another chain miss its own | They lose their slots too. Those that find no free room are withheld, and their sinks hear `overran`. One gets its slots after 0.1 s, and then ever more rarely, up to 100 times its overrun or 30 s. A call in time ends the wait, and so does a restart. Nothing is withheld if all chains there are slow, or the others have had no frame for 10 s. |
| One of a copy's processes dies, and the rest cannot take all turns | A chain that goes without tries another node. If it is still there after 1.3 s, a lower priority gives way: its sinks hear `failed` for the turns that are in the way, and it tries another node in turn. That ends when the process is back, and pauses once the higher priority has had no frame for 2 s. |
| A stage dies, or is a second overdue | It is repaired like a failed node. A chain with no other place 0.9 s after its last answer is revoked, and returns when the program does. |
| It is in a crash loop: twice it has died within a second of attaching | Its chains leave if they can, and it gets no new one until it has stayed up for 5 s. |
| A source or a stage fails every frame for 0.4 s, and no sink gets a result | The chain keeps its grant. It is `admitted`, with the reason `failing`, until a result comes. |
| A source or a sink dies, or is a second behind | The chain keeps its place, but is only `admitted`. A graph stays `running` while some sink gets results. |

`status` names a stage that has died for a day, if any chain could use it on that node. That ends sooner if you cordon the node, or leave it out of the stages' `on`.
