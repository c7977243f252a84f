# Switching to a fallback without a controller

[link-notices](link-notices.md) supersedes the notice for each grant.

## The problem

A repair loses seven cycles, and a PROFINET device gives up after three. The ledger can hold a fallback ready, but an agent must turn
to it by itself, soon enough, and without harm when it is wrong.

## The floor of the gap

A frame is lost if it had not cleared the part at its last keep-alive, and its turn on the fallback comes before the keeping node knows.

| Share | Within an area |
|---|---|
| Until the next keep-alive is due | 10 ms |
| The margin | 4 ms |
| Each agent before the part holds the frame until its tick | up to 11 ms each, so 22 |
| Less the time for which the fallback starts late | 0 to 40 ms |

I had expected detection to be most of it. But the ticks of the agents *before* the failure cost more, and the first formula for
`gap_us` left them out. With no lateness the floor is one tick, and this design loses two or three cycles. Only a shorter tick goes lower.

An agent looks at its links at its tick, and dates a defect by the kernel's stamp on the last keep-alive. A notice carries its virtual
time, as frames do. That gives the result of a timer for each link without its wake-ups. It uses no later knowledge: a kept frame is
sent only if the link was out at that frame's turn. Real payloads will need the real timers.

## The margin

One area of 52 agents and 250 chains, 14 edge nodes stopped in turn with all controllers stopped (`bench/switch_over.py`).
The machine's load was about 80, but the agents were at most 5 ms late. Each cell is the most cycles that any chain lost.

| Margin | Deadline under 50 ms | From 50 ms | From 100 ms | Frames switched with no fault | Agents' cores |
|---|---|---|---|---|---|
| 1.5 ms | 3 | 1 | 1, once | 0.02% | 1.0 |
| **4 ms** | 3 | 1 | 0 | 0.00% | 1.0 |
| 15 ms | 4 | 2 | 0 | 0.00% | 1.0 |

Links and switches cost no cycle in an earlier run there, since a second copy flows. I could not measure the whole steelworks on a machine that kept
up. As 40 processes with 4,000 chains, 132 chains were hit and 3 lost more than their `gap_us`, while host lag cost unrelated chains up to 21
cycles. Another such run, and one as 524 processes with stalls above 100 ms, were far worse, also for chains that were not hit.
Those two did not record the causes.

Keeping frames at the source was not measured against keeping them at the last switch. By the formula it adds the frame's way
between the two, and a millisecond for each link back, and saves nothing.

## False switches were not harmless

A false switch only sends a second copy, I thought. But all failures share one reserve. In the first live run 17 of 84 chains
lost more than their `gap_us`, and a run with killed nodes showed why: for its first 44 ms a real failure looked like any late
keep-alive, and lost its slots to those.

| | Chains over their `gap_us` |
|---|---|
| Send all kept frames at the first doubt; a confirmed failure first, then priority | 17 of 84; 14 of 78 |
| **Send each frame only at its turn; forget a doubt that ends with no gap in the numbers; the longer silence first** | 0 of 34; 0 of 89 |

The frames that were switched for no fault fell from 0.35% and 2.8% to none. One case remains: a false switch can take a slot from a
real failure that is newer than it.

The simulation found two more. A notice switched the fallbacks for both ends of the link, so those for the living end took the
reserve from those for the dead one. And two fallbacks of one chain were taken to share all their slots, which overbooked a grant's.
One is left, in 1 of 2,500 runs: a dead node's links are confirmed some milliseconds apart, and a fallback around only the first link
then outranks those around the node for a cycle or two.

## Who gets the reserve

Frames are served at ticks and not in the order of their slots, so the first to come cannot simply win, and a fallback's frame
might be served before the grant's whose slot it would take. Trusting the ledger is safe only for one failure. So each hop subtracts
the grants' *budgets*, and a fallback that carries claims its budget for the next period. That costs nothing while no fallback carries.

The keeping node copies its twin's frames. Letting the fallback's source release too would have doubled the traffic on the first hops.
