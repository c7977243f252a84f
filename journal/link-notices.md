# One notice for a link

## The problem

A neighbour that missed a keep-alive sent a notice for every protected grant, at every tick. With 20,000 chains that is two million a second, and they all
went to the agent that was late. It read up to 16,384 datagrams before its next keep-alive. `bench/agent_pauses.py` on release 0.2.0, on a busy machine: merely loading
the star left all 20,000 chains displaced, with a stall of 1,156 ms. A pause of 300 ms left 15,600 displaced after 4 s. That run revoked none; others had revoked up to 19,500.

## Options

| Option | Verdict |
|---|---|
| Bound the reading by time | Needed, and done. Alone it would drop keep-alives with the flood, and degrade the link. |
| No notice over a link that is itself silent | Cures the star, but not a longer path. |
| Notices only for chains that carry frames | Done, and it alone would have passed the benchmark, where 1% do. It does nothing for a plant where all do. |
| **One notice for the link; each node remembers what it means there** | Chosen. |

A node learns that by the same walk along each grant as before, once, and for at most 2,000 grants in a tick. Changed grants are looked at again. Notices for one
grant remain for a program that fails, and until every agent of an upgraded cluster knows the new kind. Removing a grant also searched a list of all that cross each of its
links, so a table of 20,000 cost their square. I did not measure these changes apart.

**My first version brought the storm back, on rings.** To survive a step of the clock, it took a notice that was much older than the last for news. Paths of different
grants can form a ring, so notices that had waited in a paused switch went round and multiplied. No test or simulation showed it. On 36 machines the second of four stopped switches
saturated eight hosts for good, and 207 chains were revoked. In a unit test 100 notices became 4,120. A node now passes on only what is newer than all before it.

## A link that fails one way

The end that misses keep-alives is the receiving one, and the frames are kept at the other. That one learnt of it only from `deaf_ms`, after 44 ms. The field is now set from
14 ms on. Below the detection time it only starts fallbacks, so lossy links are not reported more often. An end discounts the time in which it was late itself. At first it did so
only at its tick, after it had read the complaints, and so switched after each stall of its own. The stated gap needed no change: it already allows a tick for the other direction's phase.

An edge node that can send but not hear missed both its switches, and said so upstream. Fallbacks around those healthy switches then took the reserve from the ones around the node, and a
chain lost 85 cycles (`simulation --drills`). A node that misses all of several neighbours now sends no notice.

## Measured

`bench/agent_pauses.py` with 20,000 protected chains on eight agents, on a machine that other work kept busy. One run each.

| Plant | Build | Revoked | Longest stall, ms |
|---|---|---|---|
| The star, 1% with frames; loading, and pauses of 60, 60 and 300 ms | 0.2.0 | 0, with 15,600 still displaced after 4 s | 1,156 |
| The same; nine pauses of 20 to 300 ms | Link notices | 0 | 210 |
| A site of rings, fully protected; loading, and a pause of 60 ms | 0.2.0 | 6,032, then 12,246 | 1,444 |
| The same; four pauses of 20 to 300 ms | Link notices | 0 | 402 |
| The star with all frames, at a period of 500 ms; loading | Link notices | 10,367 in one run, and 0 in another | 974 |
| The same, and four pauses | And the arbiter's index | 0 | 504 |

The fifth row showed a second cost that grew with the grants. The reserve's arbiter compared each fallback's frame with every claim on its link, and after any change walked each grant's whole period.
Claims are now listed by stretches of 16 slots. What is left still grows with the frames that are switched, and 504 ms is not far from the 900 that fail a node. The leader also changed up
to four times in those runs. I believe that applying one verdict for 20,000 chains holds its thread for too long, but did not profile it.

On 36 virtual machines, with 2,768 fully protected chains and up to 25 agents on one core, I added six spinning processes to each such core for a minute. 181 links were suspected, no chain was
displaced or revoked, and 99.989% of all cycles since the start were on time. I did not run 0.2.0 that way.

## What a ring's switch costs

`bench/machines_switches.py`: 1,200 fully protected chains on a backbone ring with twelve lines, 156 agents on 31 virtual machines, and backbone switches stopped one by one.

| Run | Crossings | Lost no cycle | 1 to 3 | More, and the most | Past `gap_us` |
|---|---|---|---|---|---|
| Four switches | 2,932 | 2,837 | 58 | 37; 9 | 1, by a cycle |
| Ten switches | 7,831 | 7,608 | 151 | 72; 11 | 0 |

The aim was 3 cycles, and it is missed. The chains' statuses say so beforehand: 170 of them state a gap above 30 ms, and it grows with the path, to 50 ms below 8 hops and 120 ms from 12 on.

**The floor.** A frame is lost if it has not cleared the switch when that stops, and its turn on the fallback comes before the keeping node knows. Knowing takes 14 ms and 1 ms for each hop back,
so with no slack in the deadline the floor is two or three cycles of 10 ms. The rest is mostly the simulation's own: a simulated frame waits up to a tick at each agent, so after eight agents it
may be 80 ms behind its slots, and dies in a switch that a real frame would long have passed. A fallback around a switch of a ring branches off near the source, so the whole way counts.

### The two cures

Both were built later. The same plant ran on one busy machine with 156 agents, and the same three switches were stopped, for about 2,100 crossings.

| | Cycles lost in all | The most by one chain | The agents' cores, with no fault |
|---|---|---|---|
| Neither | 115 | 6 | 9.4 |
| Protected frames are passed on as they come, as on long paths | 18 | 2 | 14.9 |
| **The keeping node makes up for frames that had passed the switch by their own time** | 10 | 1 | 8.6 |

The first is one more condition for `Flow::is_long`, and costs a wake-up for each datagram. The second costs nothing until a link is silent. The notice says when the link last worked. A kept frame whose
last slot in the failed part had ended by then is sent on in the turn that it would have had, if it can still have been waiting for ticks. **That is no quicker switch.** It removes a loss that only simulated frames
have, and does nothing for real ones. I trust it because the first cure, which really moves the frames in time, loses about as few. What is left is the floor above, which a unit test now holds to the cycle.
`gap_us` still allows for the ticks, since the ledger's old entries depend on it.

### On separate machines

34 virtual machines of 2 cores, with TLS and an MTU of 1,500. Each row is one series of switches, but the third has two.

| Build | Crossings | The most cycles lost | Past `gap_us` |
|---|---|---|---|
| Making up for the ticks | 7,942 | 5 | 1 |
| The same again | 9,687 | 5 | 4 |
| A fully protected chain starts no fallback that has no reserve; on other, noisier machines | 12,858 | 16 | 53 |
| **And a link learns how late its keep-alives come**; on those machines | 7,196 | 2 | 0 |

What was left after the cure was counted as `no_grant`, and one machine showed hardly any. I first blamed the fallbacks without reserve, from one line of a local trace, and the third row shows that they were not the cause.
A trace of each refusal on the machines did show it. The tunnels hold datagrams up for 4 to 20 ms all the time, with no host stalled, so some fallback was always carrying for nothing. A real failure's first frames
have the urgency of a silence of a few milliseconds, and they lag, so those false ones had outranked them or taken their slots. Making up for the ticks had made each false switch larger, too.

Two things now stop those switches. The [wait for stalls](keep-alives-first.md#no-fallback-for-a-stall) also covers the most that this link's keep-alives were late with none lost, which fades in 30 s. And a complaint of the far end
had always ended as if frames were lost, which sends the kept ones. That end now says when it had only waited, by a `deaf_ms` of 1, which 0.2.0 reads as any other end.

The last row is one run. Its chains were loaded in two parts, the first while some agents were still starting, so fewer cross each switch. A delay that is longer than any before it still causes a false switch, and real frames never wait.

## The rules in 0.7.0

The node before a fallback's first own hop keeps a copy of each of the chain's frames. A graph may have such a node on each branch.
Its fallback counts for a part only if every branch that it needs leads there, since no other branch hears of the failure.
No controller takes part in what follows.

1. A node misses a keep-alive by 4 ms, which is 14 ms after the last one, or a pulse by as much.
   It says so in its own keep-alives, so the other end learns of a link that fails one way.
   With only simulated frames it first waits for twice the recent stalls of the hosts or the link, up to 62 ms, since false switches take time and reserve.
   A node that has heard none of its other neighbours since may itself be deaf. It waits until one of them is heard, and says nothing if it misses them all.
   Only a device's host goes on then, since it may be the last server left. Its fallbacks yield the reserve to all others.
   With real frames and pulses it waits for one pulse's time at most, and its notice then says that it is in doubt. So does one from the first three ticks after it missed them all.
2. It sends one notice upstream on each link that brings it protected grants for the silent one, and repeats it at each tick. A node works
   out once what a link's notice means for it.
3. A node that keeps frames for that link, or for the node beyond it, sends on each whose turn on the fallback comes meanwhile.
   If the repeats stay away with no word of an end, real frames go on for as long again as the failure has lasted, from 20 to 250 ms.
4. When the link is heard again, the fallback stops. Unless the neighbour was only late, it first sends the frames that it still keeps.
   The sink takes the first copy of each frame.

A fallback gets only what the grants' budgets leave free, so it harms none. As it starts, it sends a **claim** down its own path, which waits for no slot.
The claim names the silence and the node beyond it, is repeated while that lasts, and is withdrawn when the link is heard again. If claims compete:

1. A fallback for which reserve was kept goes first. One around only a link has none if a rival takes a node on its way for dead.
   Nor has one whose twin passes a zone that a rival covers and it does not. The same goes for a passive switch or a trunk, if the ways to two nodes across it fell silent together. The second may be that of a fallback around the first node.
   When a program fails, only the fallbacks around its node have reserve.
2. Of silences that began more than two ticks apart, the older goes first until the newer is reported as `silent`. One that has ended before its report goes later, and one whose witness is in doubt goes last.
3. The higher priority goes first.

A grant can be freed while one of its frames has slots, as when its job is running. A newer grant then passes in those slots only if there is room for all, so no third chain loses a frame.

On a busy host many switches are false, and `frames_switched` counts their frames. Simulated frames yield to the claims of real ones by these rules.
Real frames never yield to simulated ones, which occupy no wire.

Like frames, notices are handled at ticks and carry the time at which they would have arrived. A simulated frame waits for a tick at each agent,
so it can die in a part that it had left by its own time. The keeping node *makes up* for those, by sending them again too. If the grant has a `tick_us`, its `gap_us` counts on that.
Otherwise `gap_us` still allows for those ticks, and holds at the default tick or a shorter one.

**Pulses** are signs of life between the keep-alives, on the links of a grant whose `tick_us` is shorter than the agent's tick (`agent/pulses.h`). Each says when the next will
come, and whether its sender misses the other end's. An end that is not heard gets one in a tick. They only start fallbacks sooner. A link's state, and all that the controllers hear, rest on the keep-alives alone.

On a way, a keep-alive or a pulse that took more than 4 ms in the queues counts as having come that much earlier. So the next is due by when this one was sent, however long it waited.

An agent with a protected, attached chain wakes for every keep-alive, since a real frame cannot be switched late.
