# Keep-alives first

## The problem

2,000 stations with `protection: edge` on 16 agents [missed up to two fifths of their cycles](one-forwarder.md#2000-stations-live). We had blamed a process that was
always busy. It was not: once settled, the busiest took 0.43 of a core and missed nothing. The same load was stable or collapsed, depending on whether one
keep-alive had been late. A late one starts fallbacks, whose frames cost about ten times as much as others, and that makes the next one later.

I timed each handler of the agent's loop by the wall clock and by the thread's own, and sampled only within the long ones. All runs shared 32 cores with a load of 20 to 90.

| What held the thread | Longest, ms of its own time | Now |
|---|---|---|
| A tick's frames. The keep-alive was made first, but left with them. | 64 | A round of the flows goes in steps of about 1 ms, and keep-alives leave after the first. A small agent has one step, and so no more datagrams than before. |
| Working out what a link's notice means | 223 | Each grant is walked once, and not again at each of its nodes. The limit is in hops for each poll, where it was in grants for each tick. |
| One frame from the controller, with hundreds of graphs | 105 | It stays one batch, but the shell sends the keep-alives that fall due between two grants. |
| The arbiter, which ranked each frame against all claims nearby | 27 | It keeps the sum of the claims' budgets for each slot, and ranks only where that does not fit. |
| Reading datagrams | 5, by design | 1 ms. What an agent has not read yet now only dates its complaint, and no longer suppresses it. |

## No fallback for a stall

A simulated frame can be switched after the event, by the time that its notice carries. So nothing is lost by waiting. An end now tells of a silence only once it is
twice as long as the recent stalls of the two hosts, or as [the link's own lateness](link-notices.md#on-separate-machines), and at most 62 ms late. On a steady host nothing changes, and a late one damps its own false switches.
Agents with protected real frames never wait.

| Option | Verdict |
|---|---|
| A thread for keep-alives | It would vouch for an agent whose loop hangs, and the simulation could not run it. |
| Always wait until the link is reported `silent` | The controller's repair could remove the fallback before the notice has gone round a ring. With the stalls' measure, the verdict waits longer still. |
| Queue the controller's messages, and take a few in each poll | Handovers are decided for a whole batch. And a table is one message. |
| **Steps, and a wait that grows with the stalls** | Chosen. |

## What each step gave

Loading the 2,000 stations with `replay`, which is when it collapsed. Each figure is one run.

| Build | Cycles on time on healthy paths, % | Chains falsely displaced |
|---|---|---|
| Before | 76.7; 99.999; 91.5 | 1,356; 0; 403 |
| Rounds in steps, and the wait | 97.3; 94.0; 92.5; 96.4 | 19; 225; 592; 539 |
| And cheaper notices | 99.95; 99.998; 99.994 | 0; 0; 0 |
| And the controller's frames, and the arbiter | 99.998; 99.998; 99.998 | 0; 0; 0 |

So the cure that I had expected to do it did little alone. The notices were the largest part, and I had not suspected them.

`bench/stations.py --protection edge` then lets an edge node, an area's switch, a camera and a sink fall silent in turn, with all frames, for some 34 million cycles.

| Build, and agents | Missed to `host_lag` | Cycles lost by stations that no failure touched |
|---|---|---|
| Before, 16 | 1,985,239 | 83,622 |
| The steps above, 16; three runs | 12; 24,602; 0 | 0; 366; 0 |
| The same, 128 | 1 | 0 |
| With the cheaper search below, 16; at loads of 52, 84 and 106 | 0; 0; 7,569 | 0; 0; 16 |

The bad run was the switch's. Each edge node then misses its link to it, and starts the fallbacks around itself, for which no reserve is kept. They all compete, and finding a frame's rivals took a third
of the busiest agent's time. It now looks at stretches of 4 slots, sorts nothing, and works out a rival's need only if its budget is in the way.

## Where `up` puts large switches

With 128 agents, one had two area switches and two core switches.

| Rule | Busiest agent's cores, at 16 and at 128 agents | Pairs of neighbouring agents, of 400 on 4,000 edge nodes |
|---|---|---|
| Runs of equal length | 0.36; 0.29 | Under 700 |
| One backbone switch with each area | 0.32; 0.27 | 804 |
| And runs with equally many links | 0.35; 0.12 | 1,082 |
| **Equal length, but a switch with more links than a run's share stands alone** | As the first at 16; at 128 the area switches are alone, as in the last | Under 700 |

An idle agent's cost [goes with its neighbours](agents-in-a-burst.md#idle-agents-were-most-of-it), so I kept the rule that leaves a large site as it was. `up` cannot know the chains, so links stand in for load.

## A neighbour that restarts at once

An edge node's agent that was killed and restarted within 44 ms cost protected chains 3 or 4 cycles, where their gap was 0 or 1. Its new contact gave the link a new
session, which had never missed anything, so the defect was forgotten. The new session now takes over when the link was last heard, and a new process's first keep-alive counts as following a loss.

## One verdict on 20,000 chains

The guess [in link-notices](link-notices.md#measured) was right. The `controller` thread took 0.2 to 0.47 s for such a verdict, with no function above a tenth, and after 0.5 s a leader gives up.
But its followers are applying the same entry. So a thread that computes within an entry now counts as running (`server/applier_watch`). One that waits there, or gets under a quarter of a core, does not.
Splitting the verdict would have shown chains as running on a path that the ledger knows to be silent.

| `bench/agent_pauses.py --traffic 1 --period-us 500000`, the load and four pauses, twice | Changes of leader | An agent's longest stall, ms | Revoked |
|---|---|---|---|
| Before | 1; 2 | 543; 373 | 0 |
| Now | 0; 0 | 352; 246 | 0 |

That stall is the time to answer on the fault socket, at a load of 65 to 80. What is left of it is one message with 20,000 new grants, a sixth of it page faults. Keep-alives leave meanwhile, but frames wait,
and those beyond 250 ms count as `host_lag`. A later run had one of 460 ms.
