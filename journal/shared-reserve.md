# Protection: one reserve that all single failures share

## The problem

On a full plant every edge node's crash revoked chains. The only guarantee was a standby, which holds 2,246 chains where
4,533 fit unprotected. One node of an area's 40 is 2.5%, so nearly all of that loss is for spares that are never needed together.

All counts here are chains before the 30th refusal, from `bench/protection_bench.cpp`. "The steelworks" has twin switches and
uplinks that can each carry the other's load; its fluid limit is 4,646.

## A fallback is a grant

I first sketched a list of fallbacks beside a chain's grants. Then every place that follows a grant would have needed a twin:
the agents' feed, snapshots, the planners' mirrors, the check of a plant change. So a fallback is a grant with a list of parts
that it covers, and `Occupancy::book` puts it into the reserve. A row of amounts includes the reserve, so the planner, the
ledger's recheck and the loads on the page all saw it as booked with no change. That is also why nothing can eat it.

A dense row for each pair of a part and a resource would be simplest. On the site that is about 30 pairs of 320 bytes for each
chain, in each planner's copy. So each part's draws are a list of runs, and only their maximum is a row. Removing a draw looks
at other parts only for the slots where it was the maximum, and stops at the first that draws as much.

## Links: a second copy, against a fallback

| For links and switches | Chains | Planning |
|---|---|---|
| A second copy that always flows, in the first one's compute slots | 4,364 | 160 us |
| A fallback that waits | 4,047 | 660 us |

Both rows search for existing reserve before they add any (see below). I expected a tie, since each uplink has one twin and
there is nothing to share. But the copy takes the same slots on the other plane, so both planes stay packed alike and the next
copy always fits. Reserve on a link lies wherever a late start puts it, and cuts that up. The copy also needs no detection. A
link or switch that the copy cannot avoid, or for which it has no room, still gets a fallback.

## Nodes: where the reserve goes

A fallback is found in one of two ways. *Mirrored*: the same slots on a like node of the same switch, a whole number of periods
later. A node's own jobs fit its lanes, so they always fit one empty spare. *Searched*: the ordinary search, with the reserve
that the covered part does not draw on yet shown to it as free.

Both are first tried with no added lanes. What is tried next decides much:

| Plant, `edge` unless said | Unprotected | Add to a local spare first | Search for reserve anywhere first |
|---|---|---|---|
| Ring, few nodes on each switch | 1,705 | 951 | 1,598 |
| Daisy chain | 1,701 | 952 | 1,580 |
| Leaf and spine | 2,485 | 1,908 | 2,419 |
| Uneven links | 2,963 | 2,749 | 2,906 |
| Mixed fleet | 5,785 | 5,086 | 5,189 |
| The steelworks | 4,533 | 4,418 | 4,419 |
| The steelworks, `full` | 4,533 | 4,410 | 4,355 |

So a local spare comes first only among 24 or more like nodes.

My wrong guess: that sharing spares between areas would beat the mirror on the steelworks. Half of all fallbacks did go to a
spare elsewhere, and each area still ended with a whole spare. Chains with tight deadlines need one nearby, and among 39 nodes
some node has four of those in the same slot. The far fallbacks only took backbone from the chains that wanted to travel. To
gain the possible 0.8%, first grants would have to be spread so that no node has more than a lane or two of tight chains. I
did not build that.

How dear a spare is for an ordinary grant hardly matters: 1, 8 and 100 times the job gave 4,365, 4,364 and 4,358.

## Several stages

A fallback that starts late also arrives late at the next stage's node, where it cannot use the chain's own slot, and so adds
reserve on a node that should have been full. Unless `survival_us` asks for it, such a fallback now starts on time.

| | Unprotected | Always late | On time where a later stage stays |
|---|---|---|---|
| Pipelines of up to six stages | 1,275 | 944 | 1,153 |
| The steelworks, three stages | 4,277 | 3,739 | 4,086 |

## Time to start late

The cheapest first grant uses up its deadline, since guards cost less than ladders. That left chains of 50 and 60 ms losing up
to six cycles. The first grant now gives up two fifths of the deadline, at most 40 ms, if that comes to 20 ms or more. It cost
2 chains of 4,415, and brought nearly all of those chains to two cycles and those of 100 ms to none.

For `survival_us` it gives up more, a period at a time. The steps do not depend on the time asked for, so the best time on
offer is one that a second request gets.

## One failure starts the fallbacks of several parts

The reserve is kept for one part at a time, and the simulation agreed with it. Real processes on a full ring did not: about 4 of
700 chains lost more than their `gap_us`, with the cause `no_grant`, one of them 31 cycles in 3 s. I had assumed that a failure
starts only its own part's fallbacks. A neighbour sees a silent link, and cannot tell which part is dead. I found four causes at first.

| Cause | Rule now |
|---|---|
| A cut link starts the fallbacks of the nodes at both ends. A switch's fallback left that link out of its `covers` when an edge node's fallback already had it, so the link's reserve did not count it. | Whatever covers a node covers the links into it. Chains held on `fill-protected` did not change (4,444 on seed 1). |
| A dead node starts link fallbacks that are of no use. They rank lower, but took a slot whenever the better frame's claim had run out: at 29.97 Hz frames can be 40 ms apart, and on real hosts one comes more than two ticks late. | A claim includes the wait for an instance, and lasts 250 ms more once the failure is confirmed. |
| A frame that lost its slot claimed nothing further on, so the next one lost the next hop: six cycles on a way of nine hops. | A lost frame goes on claiming, unless a higher rank beat it. |
| The 31 cycles survived all three fixes. A rival that had sent one frame was charged for its whole budget up to that frame's end, though a frame uses only a part of it, so a free slot counted as taken. | The arbiter remembers the slots that frames really took. That scene failed in 3 of 3 runs before, and in 0 of 3 after. |

One simulated run in 1,200 still lost a cycle (`--protection --seed 31300332 --controllers 3`). I guessed that a useless frame had
reached a hop before the first rightful one, and made the lowest ranks wait four ticks. That changed nothing, and I took it out.
Printing the one refusal showed that it came 3 s after the failure, during the repair. A rival's fallback had become a grant, and
its claim was renewed only by its own next frame, so its slots counted twice. Now every claim on a resource is renewed when the
grants change. After that, 3,000 new runs held 5,274 gaps against `gap_us`, and two live campaigns of 120 s had no violation.

The race that I guessed at is still possible in principle, since a claim begins only with a first frame. I have not seen it.

## The way back

In 2 of 2,500 simulated failures, a chain stayed without protection on a plant that was empty again. Both had tight deadlines, and had
been admitted in the planner's second round of first grants. With their own stand-in grant booked, prices and free phases were a
little different, and the same rounds found nothing. More rounds would only have made it rarer, since the search is a heuristic.
But the chain had a witness that there was room: the grants that it was admitted with. The ledger now keeps those while a chain
lacks protection, and a repair that finds nothing else proves and books them again. It costs nothing while all is well.

## The crash that did not come back

One simulated campaign had ended in a segmentation fault that no seed repeated. ASan found the likely cause later: the planner
wrote past a window of slots. A fallback may borrow its chain's own slots and the reserve, and those were added to what is free. But
what is free is cut off at zero, so on a slot that racing plans had overbooked the sum passed the capacity, and the code that lays
frames into slots takes that for granted. The sum is now cut off at the capacity.

The way back first caused a livelock, which a shifted seed found within the hour. The copies kept their list of unavoidable parts, the check
of suggested grants then found nothing missing and wrote that empty list back, and the ledger saw a chain exposed to its own camera.

The outside check then found chains with `survival_us` that stayed short of it on a half-empty site. A repair had taken fallbacks that covered
every part but were too slow, and those stood in the way of better ones. Too slow a fallback is now the last choice, and is given up for
any plan that is whole. A chain is also planned as if it were a new one, since that is the test of "there is room" that a user would make.
The simulation had never set `survival_us`; with it, one seed in 800 showed the fault. My first rule also gave up a fallback that was
carrying its chain, because it was slow for a link that `edge` does not name, and two seeds in 1,000 caught that.
The same runs found a protected chain that one failure revoked. When a fallback became a grant, the others were booked again by priority, and a
chain's second fallback for the same failure, which the reserve does not hold, came before a lower chain's only one. The surest now come first.
