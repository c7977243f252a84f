# Brief searches, and a net that takes every chain

**The problem.** [One repair policy](one-repair-policy.md) left chains `displaced` past the two seconds when the leader lacked the time to search for them (N2640). A room of a full plant took 4 to 10 core-seconds, and up to 3 s.
On separate machines a room was late too, and changes waited 13.7 s at p99 (N2766).

## The net

After 1.75 s it now revokes every chain that has no place. Turns go by priority, so the unsearched ones are the lowest. A late verdict, a new leader and one that has stood still each leave 270 ms for a search.

| Option | Verdict |
|---|---|
| Readmit such a chain though it has no `readmit` | A revoked chain stays so until a put, and clients rely on that. |
| Divide the time that is left among the chains that are left | It cuts a high priority's search short for a low one's sake, which promise 6 forbids. |
| Plans made ahead | They [gain on a full plant](one-repair-policy.md#plans-made-ahead), for up to 190 core-seconds that are due again as it changes. Cheaper searches cost nothing at rest, and serve escapes and retries too. Not built. |
| **The whole net, and cheaper searches** | Chosen. |

## Where a search's time went

We printed each walk of the router and each try. It was not one cause, but three.

| Cause | Where | A brief search |
|---|---|---|
| The thorough walk, of 10,000 labels, after a quick one had found no way. It led to a place 6 times in 116. | The hosted campus: most of the router's time | Leaves it out. |
| A switch is reached once for each tree, so a walk to a distant server has 2,000 to 6,000 labels. | Full plants without hosts | Goes on only by the best way to each switch. The quickest aim falls back on all trees. |
| A port on the camera's own stretch is full, and the search tries other servers and then other phases. Each trial moves the levels. | Full hosted plants: over half | Ends that set of hosts at once. |

One pass on one thread, in millions of the planner's units of effort, with the chains revoked in brackets. We tuned on these plants, before [ports were bounded together](port-memory.md).

| Plant | Whole | The stretch ends it, and no thorough walk | Also one way to each switch |
|---|---|---|---|
| Hosted | 398 (355) | 56 (355) | 49 (355) |
| Hosted and attached | 240 (363) | 172 (374) | 142 (360) |
| Without hosts | 236 (1) | 236 (1) | 179 (1) |
| The same, 95% full | 841 (515); 896 (733) | The same | 360 (512); 254 (732) |
| Hosted, 95% full | 1,419 (1,016); 5,443 (1,018) | 127 (1,003); 1,135 (1,020) | 74 (1,008); 92 (1,012) |

Leaving out the thorough walk alone took the hosted pass from 1.3 s to 0.3, and changed nothing on the other plants. First tries, escapes, and all rounds of over 64 chains are brief. Protection, explanations and a few chains' last tries are not.

**A refused chain now waits for its final verdict,** on passive switches. It used to be searched three more times, in rounds that did not see the others' drafts, and so took their room. A hosted room made 839 places for 439 chains, and revoked 387. It now makes 549, and revokes 348.
With an agent on each switch that rule lost one to six more chains in five of seven failures, so it does not hold there.

## What changes waited behind

The leader's own counts on separate machines showed it. We had suspected the paused controller, wrongly.

| Wait | Mend |
|---|---|
| Any displaced chain held up nearly every put. Most trunks count as scarce, and a deadline of 200 ms reaches the whole campus. | A hosted device's frames must pass its hosts. While their zones have plenty of idle lanes, only puts in the **vicinity** wait: the zones of the chain's ends and hosts, and those that lie between others. Like scarcity, that is an estimate. |
| So did any silence that the ledger did not have yet (N2981). | The same vicinity, of the chains on the nodes at its ends. Escapes, retries and healing still wait for any alarm. |
| A room's pass began 0.6 s late, behind one job. We took that for the solve of the first few chains that were reported. | A small round yields to a pass. |
| Escapes that found nothing took 0.85 cores at rest. | They are brief. |
| One verdict took the decider 557 ms. Each program that changed made it read the whole ledger, which we take for the cause. | One reading for all of a verdict's programs. |

[Where the time goes](where-the-time-goes.md) has the runs on those machines. We did not measure these mends one by one.

## Loads

On seed 8811, one zone's draft found no place beside the others. All drafts were thrown away, and one thread planned for 7 s more (N2660). Up to one chain in 500 may now be crowded out, if ten times as many are left over anyway. They put out the lower priorities in their way.
On 8 cores `apply` then took 4.6 s in place of 12.5, and held 14,559 chains in place of 14,564.

The passive campus without hosts no longer loads more slowly than in 0.6.0 (N2353). With one controller on 8 cores it took 9.1 and 9.3 s, against 8.8 and 11.3. None of this work was aimed at that.

## The result

[The figures](../docs/figures.md#large-failures) are of new seeds, on eight cores of their own beside a busy machine. Every run settled within 1.8 s. In two of fifteen, over 2% more chains were revoked than by one pass.
`repair_timeline` also counts the revoked chains for which a whole search finds room afterwards. That is 0 to 6 after a hosted room. It is hundreds on two full hosted plants, though fewer were revoked there than by one pass: each is searched alone, so one hole counts for all that fit it.

### Live

An idle virtual machine of 32 cores ran df4dafbf on seeds 9401 to 9403, with three controllers and TLS. **No chain was attached, and the rooms had no changeover.** Its host withheld 12, 22 and 77 core-seconds from the three runs.

```sh
bench/scale/agents.py /tmp/run --workload /tmp/campus --planners 6 --processes 4 up load:apply cost:4:200 model
bench/scale/agents.py /tmp/run --workload /tmp/campus --planners 6 --full --processes 12 up load:post sleep:2 fail:hall=b4::3 fail:hall=b9:leader-power:3
```

Half of a room's chains with a place ran after 0.46 to 0.52 s. The steelworks' 40 nodes had an outage of 140; 140; 170 ms, as before.

## What stands in the way

- **Where all ports are full, a "no" is still dear (N2880).** On one of six full plants, one whole pass takes 33 core-seconds, 28 of them in refusals. Six planners had not come to 815 of its 1,212 chains when the net took them, and 350 more were lost than by one pass. A quarter of the effort for each search changed nothing there. Over half of the time is the router's, and half is in the search for seats in batches. This is the case for plans made ahead, or for a proof that a building's exits are full.
- **A tenth of a hosted room's chains need the old room of chains that will be revoked.** Only the final verdict frees that, at 0.9 s.
- **The decider** works out which ports feed a full one for each attached repair, to tell whether it must wait for freed room. That was its largest share on separate machines.
- **Forty nodes of the steelworks.** In the repairs alone the last chain runs after 85 to 99 ms with six planners, and 92 to 112 with one. Detection is 47 ms of that, and the verdict, two commits and the start are 21. With frames on 15% of the chains, the live outage was 120; 120; 150 ms on 8 cores. So little is left to gain in planning, and we did not find the 10 ms that were lost.
- **`apply`** drafts for 1.1 s, and the `controller` thread then applies for 1.8. The client takes about 1.3 s, and advice on refusals 0.4. They follow one another, as they do in a rollout. The p99 to `admitted` is still not traced.

## What failed

| Attempt | Result |
|---|---|
| Try each route in the old phase and then in any, in place of two searches | Slower on hosted plants, and as written only a tenth kept their phase. |
| Fewer tries for a cheap route | Half the time on a full plant, but 587 were revoked in place of 515. |
| One way to each switch for new chains too | A tenth of a load's planning at most, so it was not worth the risk to their packing. |
| Each thread prefers a share of the nodes, for the third time | On the steelworks 23 races in place of 81, and about 4 ms. But a full one lost 19 chains where `what-if` foretold 16. |
| No wait between priorities before the first "no" | About 3 ms, which is within the noise. |
