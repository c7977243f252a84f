# Repairs that preempt

The pairwise rights have since given way to [one ordered solve](final-solve.md).

## The problem

[Earmarks](who-is-revoked.md) kept room for chains that were about to be reported. They needed the judge's doubts, lived only in
the leader's memory, and stopped at 32 and at 256 chains. An outside check of 66dbdd8 then found what they could not do:

- A new priority 0 request took the room of a waiting priority 9 chain in 24 of 24 trials.
- Repairs were planned on the thread that hears the agents, and took 2.5 to 5.9 s on a full plant of three-stage chains.
- `what-if` had a policy of its own, and was wrong for 5 of 9 parts of a small mill.

[The manual](../docs/internals/repairs.md) describes what replaced them. This page has the choices.

## When a higher priority takes over

| Option | Verdict |
|---|---|
| At `suspect` or `down` | The shortest outage for the higher chain. But its alarm may be false while the lower one's is true, and then a false alarm revokes a chain. Not built. |
| Plan the whole failure afresh at the verdict | The result would not depend on the order of reports at all. But under churn every plan differs from the last, so every repaired chain would be interrupted again. Not built. |
| **At `failed`, only instead of a revocation** | A sure loss against a provisional grant. The higher chain is out for 0.9 s in these cases. |

Preemption hardly changes how many chains are held (table below), but it cascades. When a switch of the full three-stage plant fails,
12 chains of priority 9 take over lower repairs, those take over others, and about 115 chains are placed at the verdict. A last chance is
planned with all lower repairs released, and nothing steers it to the fewest victims. That is the next thing to improve.

Wrong guess: I made every repair provisional. In 18 of 100,000 contests a new chain had been re-placed only because its agent was
stalled, and then gave way to a failure that never touched it. A grant now gives way only while the part that displaced it is silent.

## Which requests wait

A request cannot be provisional, since a chain that no failure touched never gives way. So the ledger must know, without planning,
whether it competes.

| Option | Verdict |
|---|---|
| All wait while any chain does | Thousands of hopeless chains would stop a site for 0.9 s, and constant false alarms for ever. |
| The leader plans, and logs what each chain could use | Exact, but until that entry everything has to wait, so each alarm stops everybody for two commits. |
| Same zone | A plant without zones is one zone, and a far spare node is in another. |
| **Room is contested unless there is plenty like it nearby** | Needs nothing stored and no planner. Whatever the waiting chains could have done with that room, they can do with the rest. |

It is a heuristic at two edges. It counts idle lanes as a fluid and ignores memory. And 32 idle lanes around a node are enough, so when
a failure uses up a whole site, a request far from it can take a lane that one of thousands could have had.

A chain contends until its repair runs, not just until it has one: the repair may lead over the dead node's other link.
The repair planners see only the ledger. If they saw requests' held grants, a request that is then told to wait would get a chain revoked.

The same test says whether freed room could help a waiting chain. That gives one counter for both the retries and the recheck of a
revocation, which churn elsewhere does not move.

## Planning in parallel with one result

Threads that each take chains and race in the log give another result each time, and `what-if` could not foretell it. Chains of one zone
also all reach for the same gap. What parallelises is the "no": a chain that has no place alone has none after others. So rounds draft by
zone while chains find places, and chain by chain once they mostly don't, and one thread merges.

One thread's processor time in `schedule`, on a busy machine:

| Failure | Displaced | At `suspect` | At `down` | At `failed` |
|---|---|---|---|---|
| A full three-stage steelworks, 40 nodes | 549 | 0.6 s | 0.6 s | 0.6 s |
| The same, then an area switch | 528 | 1.0 s | 1.2 s | 0.3 s |
| A site of rings, 8 area switches; 5,965 are cut off | 7,336 | 0.2 s | 0.04 s | 0.1 s |

On the steelworks nearly all of it is the one chain in fifteen whose "no" takes 6 to 10 ms. All but a tenth or so of the first two steps is drafting.

**Gathering.** A node's links are reported up to a tick apart, and the first link's chains would get the first choice. The first version waited
10 ms and then planned up to 512 chains in one go. From `displaced` to the new grant took 15 ms for a cut cable where 66dbdd8 took 3, and 41 ms
for a switch where it took 10. Now the round is planned during the wait and thrown away if another report comes, and has at most 64
chains of a zone; the next may have twice as many. A round that is mostly one zone runs as one job, which saves two wake-ups.
On a quiet 8-core machine, before that last change, the last chain ran again as soon as with 66dbdd8 after one node (50 to 65 ms against 53 to 60)
and after eight with the leader, but later after a switch (102 to 134 against 80) and an area (160 to 190 against 112 to 159). A switch's reports
take about 17 ms to gather, and each round waits some 5 ms for the last one's commit. That is the price of one result for every order of reports.
Planning the next round while the last commits would win back part of it.

**Forty nodes in 110 ms were not reached.** The aim leaves about 18 ms for planning: a chain loses up to 25 ms of frames that were on their way, 47 go to detection, and some 20 to two commits, the
installation and the next release. An area's 340 chains took the repair thread 45 to 85 ms on a busy machine, with no function above 8%. They all leave by the same uplinks for the same nearest nodes, so drafts made apart collide.

| Three or five areas each, at a load of 66 to 75 | Drafts that were planned again in the merge | Outage p50 and p99, ms |
|---|---|---|
| As it is, one group for each zone | None, or 70% where several zones are hit | 130 and 170 |
| Four groups for each zone | 65 to 90% | 130 and 170 |
| Each preferring its own share of the nodes, in one large round | 10 to 60% | 110 and 180 |
| The same, grouped by the source's switch | 15 to 50% | 110 and 170 |
| And a draft that lost is the hint for its next search | 30 to 80% | 130 and 200 |

Shares gain 20 ms at the median, and nothing for the worst area, whose links run out first. None was kept. Reaching the aim needs a search that is three times quicker on crowded links, or `protection: edge`.

**`what-if`** was wrong because it went straight to the verdict, while the real chains had been placed beside their old grants. It now takes
the same three steps. Against real failures it named the same chains for 46 of 46 parts of the mill, and for 60 of 60 random parts of a full
steelworks (414 revoked), at a load average of 30 to 60. For the switch in the table above it foretold 264 and 260 were revoked, not all the
same: the leader was still at the first step when the second began.

## Chains held

Chains revoked in `schedule`. Each column changes one thing. 66dbdd8's `schedule` went straight to the verdict, and its grants cut frames.

| Steelworks | Chains | 66dbdd8 | Now | Straight to the verdict | Any phase | No preemption | Smallest job first | Largest first |
|---|---|---|---|---|---|---|---|---|
| 93% full, an area's nodes | 4,300 | 247 | 240 | 240 | 248 | 239 | 234 | 245 |
| 93% full, two switches | 4,300 | 264 | 283 | 262 | 263 | 288 | 289 | 274 |
| 65% full, ten switches | 3,000 | 22 | 43 | 28 | 25 | 43 | 39 | 43 |
| 97% full, 30 nodes one by one | 4,500 | 276 | 271 | 268 | 274 | 271 | 269 | 270 |
| Three stages, 40 nodes and a switch | 4,340 | 708 | 692 | 707 | 694 | 691 | 698 | 698 |

I expected small jobs first to hold more. The order within a priority does not matter, so the tightest deadline still goes first. When a switch
fails, keeping the phase costs 0.5% of the chains, since the surviving uplinks fragment. Keeping the phase is required, so that stays.

## Fallbacks

The ledger promotes a fallback itself, without a planner, so promise 7 does not depend on a search. Each of the 3,068 parts of a plant with
4,467 fully protected chains and 97% of its compute booked was failed in turn (`bench/single_failures`): 48,325 times a chain ran on, and every
chain that was revoked had listed that part as `exposed`.

The simulation found three faults in the first version, all from a dead node's links being reported apart. The second copy over the unreported
link looked sound, so the carrying fallback was drained. A fallback did not count when only the link out of its node was silent. And a fallback
that was replaced before it started held up its chain's first start.

## Contests

100,000 contests with 1.4 million newcomers had 190,079 revocations, and none of a chain that had a right to a place (`--contests --seed 2000000`).
Five runs failed otherwise: four in the set-up, where a retry was refused for the room that its own first attempt held, and one in the delivery counts.

## Timers and rules, counted

| | 66dbdd8 | Now |
|---|---|---|
| Timers | 5: two pauses between retries and a slower third, and two for requests near an alarm | 3: gather, recheck, and the longest rest. Provisional grants use the promise and the agents' patience. |
| Other constants | 5 sizes | 10: five sizes of rounds and explanations, one factor of rest, four in the test for contested room |
| Special rules | 11: foresee, slow retry, early-to-final requeue, earmarks for waiting and for barred chains, revisiting them, three last resorts, `is_final`, exchange | 9: gather, exchange, freeing lost grants, three last resorts, waiting requests, recheck, parking |

That is not the half that was aimed at. What went is the kind of rule that predicts or talks back to the judge. Three of the nine are new promises.
The deferral of refusals, with its three rules and one of the old timers, is now admission's.

## The rules in 0.7.0

### Order and preferences

Chains are planned by priority, and then by the tightest deadline. If a chain's path comes back after its grant was freed, it gets that grant again. Otherwise a repair keeps the chain's phase where it can, and
prefers nodes that have its programs loaded. One that is loading stays until some grant delivers, also if a better place turns up. An attached chain that takes a
degraded link has until 1.5 s and its `startup_us` after the failure to bring a result, and is then revoked.

### While a change is open

A chain in an open change has several [versions](../docs/internals/life-cycle.md#versions), and each is repaired by the same code. The one that has the frames gives the chain its state,
and its priority and deadline in any contest for room.

The others get only free room, and are never revoked. If a new spec finds no place, its immediate change is aborted, and its timed change needs attention.
If the old spec finds none during a trial, that needs attention too, and an abort then leaves the chain displaced.
During an open edit, a new place must suit the old spec too, unless the chain is losing frames and finds no such place.

### Chains that still work

| Need | The leader | If there is no room |
|---|---|---|
| A fallback carries it | Gives it a new grant once the part is `down`, after the displaced chains. | The fallback becomes its grant when the verdict is final. It yields only to a fallback with a better claim: one for which the reserve was kept, then one that frames depend on, then a higher priority. It first waits for the verdict on that one, and until 1.5 s after the later failure. |
| It is a graph, and lacks a source, a sink or an input | Plans that before anything else that it needs, if necessary on the cordoned parts that it uses. For a sink, it has a displaced chain's turn and rights during the two seconds, and waits only for higher priorities. While any chain is out, it takes no standby or fallback in that turn. | It gives up the dead hops, and its status has `without`. |
| It is on a `degraded` link | Moves it, with no lost cycle, and without its protection if there is no room for that. After 1,000 such moves at once there are only 50 a second, by priority. | A fallback that avoids the link becomes its grant, on passive switches after 0.4 s. With none it stays, and its status has `"degraded": "LINK"`. |
| It lacks a standby or protection | Adds that, once the lost part is `down`. For protection it may move the chain. A protected attached chain that finds no standby gets fallbacks. If those are too slow, it takes a standby that shares a way with its grant, and then moves to a new pair. | Its status has `standby_missing` or `protection_missing`. |
| It is on a part that is drained, or its grant cuts frames | Moves it, with no lost cycle. | It stays, and the drain names it as stuck. A standby or a fallback that it lacks is still added. If the drain may cost protection, it leaves alone instead, at need on its fallback's slots. |

A chain leaves a failing program only when its own frames have failed there, so the chain with the shortest period asks first, whatever its priority. The round therefore plans the higher priorities on the same copy before it, and keeps their room without moving them.
That ends when their own frames have had the time to fail (`repair/untried.h`).

A chain's own grant or fallbacks can hold the room that its protection needs. It then gets there in up to three moves: out of the way, to the new grant alone, and to that grant with its fallbacks.

None of these is ever revoked. One that would not fit even on the empty plant, with the parts that are open, is tried again when a part is back. One that
only lacks room is tried after any change. Retries in vain then rest twenty times as long as they took, for 10 s at most, or until a part is back.
One that has got the same grants three times, while no part has changed, rests for 10 s or until one does.
A chain that needs something for several of its specs is planned for each in turn. `hollowmere status` names the chains that lack something.
