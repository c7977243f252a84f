# Open problems

[Known issues](../docs/known-issues.md) lists the bugs that are open. This page has the rest: aims that are missed, limits of the design, and what is not tested.
Each line links to its evidence. Take a line out when it is done. [Figures](../docs/figures.md) has the current numbers.

## Aims that are missed

| Measure | Aim | Where |
|---|---|---|
| Outage p99 when 40 nodes fail: 140 to 160 ms | 110 ms | [Figures](../docs/figures.md#the-steelworks); [repairs](repairs.md) has what was tried. |
| Loading a passive campus and its waits, large failures, and most measures at 15,000 agents | Various | [the-target-live](the-target-live.md) |
| Goodput at five times the peak load: 80 to 91% | 90% | [overload](overload.md#from-half-the-peak-to-most-of-it) |
| The rate on an idle 32 cores is 4% lower without the deleted threads. Huge pages were not measured in a long run, and the planner's value of gaps for batches [is thin](batches.md#from-88-to-96). | No loss, and no trick under 5% | [threads-and-tricks](threads-and-tricks.md#all-deletions-together) |
| Decisions a second with 512 clients fell by a tenth in 0.3.0, and by [2 to 6% more](cost-of-the-fixes.md#on-a-quiet-host) in 0.4.0. | At most 5% | [baseline](baseline.md#030-against-020) |
| They fell by another 29% with the new life cycle and the log of effects, and the median wait for `admitted` grew by 11%. | At most 5% | [three-releases](three-releases.md); [one-change](one-change.md#what-it-costs) |
| The outage for a switch or 40 nodes is 20 to 30 ms longer than the baseline's. | No longer | [baseline](baseline.md#030-against-the-baseline) |
| Decisions a second: 1.2 to 1.5 times etcd's puts. The controller's thread is full, and nothing in its profile stands out. | Twice etcd's | [less-work](less-work.md#plain-chains) |
| Fully protected decisions on 8 cores: 3,600 to 4,100 a second, which is twice 0.2.0's by the same script | 7,000 | [less-work](less-work.md#protected-chains) |
| Rings with small ports hold 85 to 87% of what agent switches hold, and plants without `assign` as little as 36%. | 95%, and none below 90% | [port-memory](port-memory.md), [port-limits](port-limits.md) |
| A lost room of the hosted campus revokes 40% of its chains, and a core switch 80%. | As with agent switches, 1 to 5% | [port-memory](port-memory.md) |
| Rings hold 96 to 98% of the best order's chains, and a mix of cameras 71% of a batcher's. | 98%, and 90% | [Figures](../docs/figures.md#single-features) |
| A server carries 60 to 190 control loops, since a frame takes 27 to 36 µs of its one deciding thread. 25 Gbit/s need three cores or more. | 1,000; two cores | [programs-beside-the-agent](programs-beside-the-agent.md) |
| With 32 hosted cameras, the median latency is 1.7 to 1.9 times a batcher's. | 1.25 times | [hosts-that-are-always-late](hosts-that-are-always-late.md) |
| Nothing is planned ahead for a room, so a very full plant loses chains that have room. | 2% more than one pass | [brief-searches](brief-searches.md) |
| A host's first stall displaces its chains, since it looks like a death. | Under 5% | [a-stall-warns-of-others](a-stall-warns-of-others.md) |
| Chains held with batches where links run out first: up to 3.5% fewer than with none | Never fewer | [batches](batches.md) |
| After 50 failures, 24 full plants lack 3 of 2,496 chains and 8 of 1,477 protections. Gaps on trees are 12% longer, and 47% on the worst. | None, and 10% | [healing](healing.md#open) |
| Outages of batched chains: 250 to 280 ms at p99 when 40 nodes fail, against 130 to 140 | Two cycles more than without batches | [batches](batches.md#live) |
| p99 at 20,000 changes a second with 1,000 agents: 67 to 119 ms on one machine, and 125 to 247 on 109. With an MTU of 1,500, losing the leader then starts one election after another. The burst also collapsed twice on a host that withheld much time. | 20 ms on one machine, and 50 ms on a hundred | [agents-in-a-burst](agents-in-a-burst.md#time-slices), [separate-machines](separate-machines.md#the-site-once-more) |
| p99 to `admitted` among fully protected chains: 7.5 to 9.1 ms, not measured since 0.2.0 | 5 ms | [earlier-figures](earlier-figures.md#waits) |
| A controller's memory stays near 950 MiB for 40 minutes, with peaks of 1,317. A slow rise is not ruled out. | Flat, within 1 GiB | [memory](memory.md#why-it-crept-and-where-it-ends) |
| `src/` has grown from 62,000 lines to 77,000, in 0.5.0 to 113,000, and now to 144,600. The manual has 58,300 words. | 135,000; 55,000 | [size-of-0.7.0](size-of-0.7.0.md) |

## Limits of the design

- Healing's homecoming ends after 2.5 s, which slow programs can pass, and it seeks room for only eight chains ([healing](healing.md#open)).
- Two programs' turns on one lane can overlap if the host starts the first late: 4 of 16,342 and 12 of 12,492 did at normal priority, and none at real-time priority ([every-frame](every-frame.md#changes-on-full-nodes)).
- The log goes before event streams only in the host's own queue, and only if that heeds priorities ([overload](overload.md#a-full-link)).
- A fork costs a guard that it need not ([graphs](graphs.md#planning-a-series-of-lines)).
- Nothing shows that an idle program has recovered, and one sick process of two on a node is not named ([sick-programs](sick-programs.md#whose-fault-is-a-failed-frame)).
- Headers are booked at their worst, 11.4%, where 4.2% could do. Whoever can read a link can copy the mark that filters a flood ([real-hosts](real-hosts.md#headers)).
- Up to 10,000 chains, advice delays its own refusal by up to 10 ms ([less-work](less-work.md#a-requests-waits)).
- A list of chains sorts them all, in 80 ms on the site ([a-truthful-page](a-truthful-page.md#what-open-pages-cost)).

## Not tested

- Batches and pinning have run on [no GPU](a-real-gpu.md), and the warning of real-time throttling has never fired.
- The simulation has no HTTP server and no programs' sockets, so its rules for a hung process are a second copy. Only a scene finds the entry that aborted 0.2.0 ([coming-to-rest](coming-to-rest.md#the-entry-that-aborted-020)).
- Making room, large changeovers and sick controllers [were measured](overload.md#measured) on one machine only.
- The outside checker cannot keep up with the site, and does not measure its relay's stalls ([outside-check-4](outside-check-4.md#not-tested)).
- The real faults have not run with the C header or large frames. Healing has not run on separate machines (the same page).
- A step of the leader's clock, or of a follower's just after the leader has restarted, makes plant time jump and ends a run's checks of frames and counts ([changed-tests](changed-tests.md#they-follow-from-the-promises)).
- Six excuses of the checks are wider than their reasons. [changed-tests](changed-tests.md) has the narrower rule for each.

## Code to simplify

| Where | What |
|---|---|
| `Calls::call` | Each call of a stage allocates `Seating::lengths`, also without a batch. |
| `has_seat_without_process`, `is_replaced` | The first books and releases an attached plan's seats, and may plan again, where the search should price the call itself. The second computes one exposure again for each part. |
| `delivery::Checkpoint` | It also carries the learned wait for alarms, which is not a count. |
| `kUnsettledFor`, `kKeepEdited`, `is_of_former_camera` | Two timers and a special case, for which no simpler rule has been found. |
| `changes_test.cpp`, `delivery_test.cpp`, `real_frames_test.cpp` in `tests/agent` | The first should give up its rig and its timed changes, the second its restarts, and the third its links' health and its fallbacks. |
