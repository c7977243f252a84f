# Healing after failures

## The problem

An outside check failed and restored some 25 parts of eight full plants. Six then held fewer chains in spite of `readmit`, gaps had doubled, and some chains
never got their protection back. No capacity had leaked: each repair was a fair decision, and nothing undid it.

`bench/planner/wear.py` repeats that in `schedule`. It offers a ring, a daisy chain and a tree about twice the chains that fit, so that small chains fill
the last holes. Then 50 edge nodes, switches and links fail and return, one at a time. [Figures](earlier-figures.md#healing) has the result. Before healing,
the same 24 plants lost 233 of 2,496 chains and 124 of 1,477 protections, where they now lose 3 and 8. Batched plants lost an eighth of their chains, and the others 1 to 6%.
Mean gaps grew by 39% on rings and 178% on trees. On daisy chains they shrank by 6%, and paths by 17%.

## What was tried

Twelve plants of 8 edge nodes with 813 chains, 621 of them protected, after 20 failures each (`--cells 4 --failures 20 --loads protected mixed --seeds 1 2`).
The figures of the manual are from other seeds.

| Option | Chains held | Protected | Mean gap, and the worst plant's |
|---|---|---|---|
| Nothing | -26 | -35 | +39%, +172% |
| As routers do: plan each worn chain again, and move it if that is better. Make room for those that lack something. Retries take their old grants if those are free. | -14 | -21 | +15%, +100% |
| The same, and chains that lack something go back to their old grants, with others making way | -13 | -15 | +13%, +100% |
| The same, with random ejections in place of making room | -16 | -23 | +18%, +109% |
| **Going back alone, but before any retry may take other room** | -3 | -12 | +3%, +32% |
| **That, and then planning again and making room** (chosen) | -1 | -6 | -1%, +8% |
| That, and chains that are no worse off go back too | 0 | -3 | -2%, +7% |

**The order is nearly all of it.** I expected a better search to win, and spent most of the time there. But a lossless move needs room for both places, and a
full plant has one hole, the size of the chain that is missing. Traces showed why going back failed: circles of two chains in each other's places, and
chains in their own way. The failure had not made most of those. The retries made them, in the first milliseconds after the return: a chain that lacked
a fallback put it on the empty node, and the chain that belonged there could then never leave the spare. Undoing a failure in reverse needs no spare room,
because its repairs were made in some order too. So retries now wait for the homecoming, and take only a free home meanwhile.

The last row moves 14% more chains, many with no gain of their own, and was left for that reason. Deeper random ejections were no better, and ran out of time.
The random ejections and the switches for these rows were not kept.

**A second home did not help.** Chains that are no worse off stay away from home, so a later failure meets a plant that the first homes no longer describe.
I also kept each chain's place before its latest failure, and tried that first. On six kinds of plant with 849 chains and 50 failures, that held 6 fewer chains and protected 5 fewer, against
1 and 8 with one home. With turnover it was as close. So it was dropped.

**Rejected without a trial.** Keeping a home booked would cost chains during the failure, which matter more. Exchanging fallbacks in one entry would part
some circles, but leaves a chain unprotected while they install.

## Rules

- **The potential** is the number of chains that lack something, and then the sum of all links and twice all gaps, in cycles. An errand is tried out whole, and made only if it lowers that.
- **Priority beats a home.** A revoked chain that cannot go home takes any place before a lower priority is readmitted. So only healing sends revoked chains home.
  The checker of real faults saw a graph come home while its exact twin of a higher priority stayed out, probably because the search missed that place. A higher priority
  with the same ends is now offered the lower one's home if that is free. That case has no test of its own.
- **No nominations.** Making room keeps its room for the request. Healing keeps none, so no request waits for it. A request can still be refused for room that a move holds twice.
- **One driver.** The merger of batches became the groomer, which runs both as itineraries. `rebalance` stays with its request, since it answers by idempotency key. Drains stay
  with the repairs, since they follow a need of the ledger's.
- A move by `rebalance`, for a request or by a merge clears the home. Otherwise healing would undo it, and the merge would follow again.

## What the simulation found

In 1,000 runs with all features, 1,287 moves healed a chain and 277 yielded to one. Three faults were healing's own, and all were endless:

- Two chains with stale homes in the same slots sent each other home in turn, inside one errand. The chains that stepped aside now get one turn each.
- A home was noted while one fallback was replacing another. On arrival the ledger dropped the first again, the chain lacked its protection, and was sent home.
- A protected chain says `protection_missing` for a moment in each move. The groomer took that for a failure, dropped its itinerary and began another. `schedule` has
  no groomer, so the benchmark could not show it. A revoked chain waited for its home all that while, so a homecoming now ends after 2.5 s, whatever happens.

After those, 1,500 runs with `--with protection readmit full_plant --without attached graphs` made 3,658 healing moves and broke no rule.
Nor did 1,500 runs with all features (`--seed 20001`), which made 1,733.

## Protection after a switch returns

The outside check saw 3 to 10 s, because retries in vain had earned a rest. A link's return already ended that rest when this work began, so the time was
met. The retries were not cheap, though. Now a chain that would not fit even on the empty plant waits for a part, and is not searched again.

`bench/failover/protection_returns.py`, with 2,963 fully protected chains on the steelworks, 24 agents, two changes a second and a load average of 50 to 90:

| | Cores for retries while the switch is down | The last of 406, 108 and 479 chains is protected after |
|---|---|---|
| Before | 0.12; 0.13; 0.22 | 0.22; 0.07; 0.33 s |
| Waiting for a part | 0.000 each | 0.19; 0.08; 0.30 s |
| With healing too | 0.000 each | 0.21; 0.10; 0.29 s |

Chains that lack only room are still tried after any change, with rests of up to 10 s. A chain whose home is several moves deep waits for each of them, which takes two periods, a
deadline and any `startup_us`. On a full plant that can pass a second.

## With turnover

When two chains retire before each failure and four are offered, homes go stale. Against the same changes with no failure, the twelve plants of seeds 11 and 12 held 6 chains more
of 980 with no healing, and 10 fewer with it, while the mean gap grew by 35% and 2%. Which newcomers get in is chance: single plants differ by up to 6 either way.
A long gap also packs better than a short one, since its fallback starts at once, so some of that may be a real price.

## Several failures at once

With `--cells 8 --seeds 21 --loads protected mixed --overlap 3`, six plants of 16 edge nodes lost 17 of 843 chains and 23 of 671 protections without healing, and gaps grew by 26%.
With it they lost 6 and 6, and gaps fell by 6%.

## Real processes

`wear.py --live --cells 4 --shapes tree --loads mixed --seeds 11`, at a load average of 65: 69 of 70 chains were held after 50 failures, all 38 were protected, and gaps and paths
were as before. The history gave a purpose for 594 moves. That was before the last fault above was mended. Afterwards, `--shapes ring --loads protected` kept all 74
chains and their protection, with gaps 14% longer, paths 1% shorter and 1,074 moves. In neither was a cycle lost between the end of the replay and the ledger's rest.
Cycles that healing might lose between failures are judged by the simulation only.

## Open

- A plant that is full to the last hole can still end a chain or a few protections short, and its gaps more than 10% longer. A circle that the repairs themselves made cannot be parted there.
- A homecoming that needs more than 2.5 s, as with slow programs, is cut short. `schedule` has no such limit, so its figures are for quick programs.
- Room is searched only for the eight most important chains that cannot go home.
- An attached chain without its source or its sink is not moved, and an attached graph with several sources goes home only in its present phase.
- A link that is `held` after flapping keeps its chains from home for 5 s, and the retries may take those homes meanwhile.
- An improvement that finds nothing takes up to 2 s of a background thread for a hundred protected graphs, mostly in booking their fallbacks. It then rests ten times as long.

## A second try at the last few chains (K48)

Two changes were built, and are in commit cf1aff97. After a failure that left chains lacking, those that are no worse off went home too. And a chain that lacked its protection anyway could take its home's first grant alone, which parts circles in the reserve.

| `wear.py --cells 4` | Build | Chains lost | Protections lost | Moves |
|---|---|---|---|---|
| `--seeds 11 12 --loads protected mixed`, which I traced | Before | 1 of 847 | 8 of 665 | 10,410 |
| | All go home, after any failure | 0 | 4 | 13,109 |
| | Both changes | 0 | 1 | 12,960 |
| `--seeds 31 32 33 34 --loads protected mixed batches`, which I had not seen | Before | 5 of 3,976 | 8 of 2,413 | 52,145 |
| | Both changes | 4 | 9 | 61,586 |

So I had fitted the seeds that I traced. On the others it gains nothing for 18% more moves, and it was taken out again. In the one further loss that I traced, eight chains had been unable to go home before that failure.

## The rules in 0.7.0

A chain's **home** is what it held before a failure first hurt it. The ledger keeps that until the chain is there again, gets another spec, or is moved by
`rebalance`, for a request or by a merge. The homes of a failure's chains fit beside each other, so going home undoes the failure exactly.

| Step | When | Does |
|---|---|---|
| Homecoming | A part returns while chains lack something. | Those go home, by priority. Retries meanwhile take a free home or nothing, because a lossless move cannot part two chains in each other's homes on a full plant. It ends when no more can go, after a second without a move, or after 2.5 s. |
| Retries | Then. | The rest take any room. |
| Improvement | 2 s after a return, and again when room opens; otherwise not within 10 s of a failure. | A chain with more links or a longer gap than at home, or whose standby shares more zones, goes there, or to any better place. For one that still lacks something, room is made as for a request, if only chains with a home have to move. |

An **errand** is all the moves for one chain's sake. Those in its way go home in turn, and in a circle one steps aside. It is tried out whole on a planner, and made only if
fewer chains then lack something, or the sum of all links and gaps falls. So healing comes to rest. The moves go in waves, while no repair is under way. No room is kept
for a later wave: if a request takes it, the errand is dropped and planned again. Only chains that have a home, run on open parts and have no change under way or timed are moved.

In `admission`, `healing` chooses the errands, `shuffle` finds their moves, and `groomer` runs them on the leader as an `itinerary`. `schedule` takes the same steps.
