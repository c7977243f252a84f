# Open problems

This is the one list of what is known to be wrong, missed or not built, as of 0.3.0. Each line links to its evidence. Take a line out when it is done.
[Figures](../docs/figures.md) has the current numbers.

## The last simulation campaign

The aim is 200,000 clean runs. After the last fix, [9 of 24,000 runs of all features](long-campaigns.md#all-features-after-the-last-fix) broke a rule. Some of those may be the oracle's fault.

## Promises that are broken in rare cases

| Problem | Where |
|---|---|
| An agent that gets more datagrams than it can read makes healthy chains lag, and nothing moves them. Seen twice in the simulation. | [long-campaigns](long-campaigns.md#lost-cycles-of-simulated-frames) |
| A sink cannot know of a first trial's frames while it is out of touch and its path is dead. Nor does it hear of them once that trial's grants have failed, while the source is out of touch. An agent's clock that stepped by 56 ms left one frame in five late. | [every-frame](every-frame.md#still-open) |
| A graph's camera that is out of touch goes on with a spec that has been replaced, and not every sink hears of those frames. After a first trial it can start a cycle later than the count. | [graph-faults](graph-faults.md#what-is-open) |
| Not traced, one seed each: a frame that a sink never heard of, and single lost cycles. | [every-frame](every-frame.md#still-open) |
| During an upgrade from 0.2.0, a change of an attached chain's size waits for the upgrade's end, or can count a miss if its phase is earlier. | [repeated-real-faults](repeated-real-faults.md#the-repeat-on-a-quiet-machine) |
| A chain's own grants can keep it from being protected again. | [coming-to-rest](coming-to-rest.md#what-is-left) |
| When a graph's spared stage fails on one node, the graph moves, but even a protected one lacks that input for over a second: the partial result reaches the sink before the fallback's. | [graph-faults](graph-faults.md#what-is-open) |
| A camera that hears of a new spec over a second late starves its graph's join meanwhile. | [graph-faults](graph-faults.md#what-is-open) |
| After all controllers restart with TLS on 2 cores, 524 agents take 1.3 to 2.0 s of the two seconds. More agents, or cores that are shared, pass them. | [roll-call](roll-call.md#handshakes-by-rank) |
| A false switch that no earlier stall has announced can take the reserve from a real failure's first frames, past their `gap_us`. | [link-notices](link-notices.md#on-separate-machines) |
| A machine that stalls for 34 ms, or up to 74 ms after false alarms, displaces healthy chains: once in three minutes on 34 machines. So does a link that holds datagrams up for as long. On one overloaded machine, 1 of 50 pauses of the controllers did too, by reports that were 0.9 s old. | [roll-call](roll-call.md#false-alarms-around-the-controllers-return), [outside-check-4](outside-check-4.md#false-alarms-that-no-stall-explains) |
| An agent passes no frame while it installs one message. With 20,000 grants that takes up to 460 ms on a busy machine, and costs cycles. | [keep-alives-first](keep-alives-first.md#one-verdict-on-20000-chains) |
| Seen once: the page's row of a protected chain did not end where the chain ran, which failed `test_page_truth`. 216 repeats did not show it, and its record is gone. | Not traced |
| Seen once: a graph on a fallback did not list one of its links as exposed. | [outside-check-4](outside-check-4.md#what-broke) |

## Departures that the checks allow

These promises are broken too. The checks excuse them, so no campaign counts them. [changed-tests](changed-tests.md#they-excuse-a-real-departure) has each excuse and its limits.

| Promise | Departure | Where |
|---|---|---|
| 6 | Healing moves chains that the failure did not touch: 51 in two minutes on a full ring. None lost a cycle. | [outside-check-4](outside-check-4.md#where-the-product-and-the-promises-words-differ) |
| 8 | If a fault takes the first frames of a new phase, the sink hears of their periods under the old phase's names. | [changed-tests](changed-tests.md#with-the-repeated-real-faults) |
| 8 | A former camera that hears late goes on beside the new one, and the sink hears of one frame for both. | [every-frame](every-frame.md#what-cannot-be-had) |
| 8 | A graph's camera can be out of phase after an outage, while it is in `without`, or while it is out of touch. Its frames then get no word of their own. | [graph-faults](graph-faults.md#several-real-cameras) |
| 5, 8 | A source that loses touch as a timed change is cancelled, or ended by a retire, switches all the same. So does one whose cancel the controllers apply only after the instant. The chain may lose cycles until it hears. | [every-frame](every-frame.md#what-cannot-be-had), [long-campaigns](long-campaigns.md#what-is-left) |
| 8 | A source that is in touch can give a timed spec's results for up to 0.5 s after a retire has ended it. | [changed-tests](changed-tests.md#with-the-seeds-of-attached-chains) |
| 5 | A retire frees a grant that has frames on it but has not been reported as started, which can cost the last frame. | [repeated-real-faults](repeated-real-faults.md#what-is-open) |
| A move loses no cycle | A move whose report is committed seconds late switches to a path that has died since, and loses up to three cycles before it is taken back. | [repeated-real-faults](repeated-real-faults.md#a-move-whose-new-path-dies) |
| 6 | A failed trial is taken back even if the old source is out of touch. The chain then says `running`, and has no frame until that source hears. | [long-campaigns](long-campaigns.md#lost-cycles-of-simulated-frames) |
| 5 | A timed change is made even if it is not ready. With all agents cut off from the controllers, or no majority, that cost a healthy path 21 cycles or more. | [outside-check-4](outside-check-4.md#where-the-product-and-the-promises-words-differ) |
| 5 | A follower passes a step of its monotonic clock on to its agents, and real frames miss for up to 0.7 s. | [every-frame](every-frame.md#the-last-campaign) |
| A move loses no cycle | After a move to a shorter deadline the first results can be late, since they stay in order. | [one-instance](one-instance.md#what-cannot-be-had) |
| 7 | Busy agents detect a failure later, so a gap can pass `gap_us` and `survival_us`. The simulation allows 100 ms. | [changed-tests](changed-tests.md#with-the-long-campaigns) |

## Aims that are missed

| Measure | Aim | Where |
|---|---|---|
| Outage p99 when 40 nodes fail: 140 to 170 ms | 110 ms | [Figures](../docs/figures.md#outages); [repairs](repairs.md) has what was tried. |
| Goodput at five times the peak load: 80 to 91% | 90% | [overload](overload.md#from-half-the-peak-to-most-of-it) |
| The rate on an idle 32 cores is 4% lower without the deleted threads. Huge pages were not measured in a long run, and the planner's value of gaps for batches [is thin](batches.md#from-88-to-96). | No loss, and no trick under 5% | [threads-and-tricks](threads-and-tricks.md#all-deletions-together) |
| Decisions a second with 512 clients are a tenth below 0.2.0's. | At most 5% | [baseline](baseline.md#030-against-020) |
| The outage for a switch or 40 nodes is 20 to 30 ms longer than the baseline's. | No longer | [baseline](baseline.md#030-against-the-baseline) |
| Decisions a second: 1.2 to 1.5 times etcd's puts. The controller's thread is full, and nothing in its profile stands out. | Twice etcd's | [less-work](less-work.md#plain-chains) |
| Fully protected decisions on 8 cores: 3,600 to 4,100 a second, which is twice 0.2.0's by the same script | 7,000 | [less-work](less-work.md#protected-chains) |
| Chains held with batches where links run out first: up to 3.5% fewer than with none | Never fewer | [batches](batches.md) |
| After 50 failures, 24 full plants lack 3 of 2,496 chains and 8 of 1,477 protections. Gaps on trees are 12% longer, and 47% on the worst. | None, and 10% | [healing](healing.md#open) |
| Outages of batched chains: 250 to 280 ms at p99 when 40 nodes fail, against 130 to 140 | Two cycles more than without batches | [batches](batches.md#live) |
| p99 at 20,000 changes a second with 1,000 agents: 36 to 60 ms on one machine, and 125 to 247 on 109. With an MTU of 1,500, losing the leader then starts one election after another. The burst also collapsed twice on a host that withheld much time. | 20 ms on one machine, and 50 ms on a hundred | [agents-in-a-burst](agents-in-a-burst.md#time-slices), [separate-machines](separate-machines.md#the-site-once-more) |
| p99 to `admitted` among fully protected chains: 7.5 to 9.1 ms, not measured again for 0.3.0 | 5 ms | [Figures](../docs/figures.md#waits) |
| A controller's memory stays near 950 MiB for 40 minutes, with peaks of 1,317. A slow rise is not ruled out. | Flat, within 1 GiB | [memory](memory.md#why-it-crept-and-where-it-ends) |
| `src/` has grown from 62,000 lines to 77,000. What is left is mechanisms, and not repetition. | 57,000 | [tree-by-process](tree-by-process.md#size) |

## Limits of the design

- Healing's homecoming ends after 2.5 s, which slow programs can pass, and it seeks room for only eight chains ([healing](healing.md#open)).
- Two programs' turns on one lane can overlap if the host starts the first late: 4 of 16,342 and 12 of 12,492 did at normal priority, and none at real-time priority ([every-frame](every-frame.md#changes-on-full-nodes)).
- The log goes before event streams only in the host's own queue, and only if that heeds priorities ([overload](overload.md#a-full-link)).
- The search for contested room [stays among the ledger's rules](tree-by-process.md#the-search-for-contested-room), frozen, since old logs replay by its answers.
- A fork costs a guard that it need not ([graphs](graphs.md#planning-a-series-of-lines)).
- Nothing shows that an idle program has recovered, and one sick process of two on a node is not named ([sick-programs](sick-programs.md#whose-fault-is-a-failed-frame)).
- Headers are booked at their worst, 11.4%, where 4.2% could do. Whoever can read a link can copy the mark that filters a flood ([real-hosts](real-hosts.md#headers)).
- Up to 10,000 chains, advice delays its own refusal by up to 10 ms ([less-work](less-work.md#a-requests-waits)).
- A list of chains sorts them all, in 80 ms on the site ([a-truthful-page](a-truthful-page.md#what-open-pages-cost)).

## Not tested

- Batches have run on no GPU, and the warning of real-time throttling has never fired.
- The simulation has no HTTP server and no programs' sockets, so its rules for a hung process are a second copy. Only a scene finds the entry that aborted 0.2.0 ([coming-to-rest](coming-to-rest.md#the-entry-that-aborted-020)).
- Making room, large changeovers and sick controllers [were measured](overload.md#measured) on one machine only.
- The outside checker cannot keep up with the site, and does not measure its relay's stalls ([outside-check-4](outside-check-4.md#not-tested)).
- The real faults have not run with the C header or large frames. Healing has not run on separate machines (the same page).
- A step of the leader's clock, or of a follower's just after the leader has restarted, makes plant time jump and ends a run's checks of frames and counts ([changed-tests](changed-tests.md#they-follow-from-the-promises)).
- Six excuses of the checks are wider than their reasons. [changed-tests](changed-tests.md) has the narrower rule for each.

## Code to simplify

| Where | What |
|---|---|
| `feed::protects` | It spells out `asks_for_protection`, and should call it. |
| `Ledger::run(RaiseFeatures)` | It spells out `has_taken_over`, which is private to `lifecycle.cpp`. The simulation never raises the feature version, so this rule meets no other feature there. |
| `timed_instant`, `begin_trial`, `needs_handover` | Each searches for the old grant that is releasing. One function would do. |
| `Calls::call` | Each call of a stage allocates `Seating::lengths`, also without a batch. |
| `has_seat_without_process`, `is_replaced` | The first books and releases an attached plan's seats, and may plan again, where the search should price the call itself. The second computes one exposure again for each part. |
| `delivery::Checkpoint` | It also carries the learned wait for alarms, which is not a count. |
| `kUnsettledFor`, `kKeepEdited`, `Put::saw_timed`, `is_of_former_camera` | Two timers and two special cases, for which no simpler rule has been found. |
| `changes_test.cpp`, `delivery_test.cpp`, `real_frames_test.cpp` in `tests/agent` | The first should give up its rig and its timed changes, the second its restarts, and the third its links' health and its fallbacks. |
