# Open problems

This is the one list of what is known to be wrong, missed or not built, as of 0.3.0. Each line links to its evidence. Take a line out when it is done.
[Figures](../docs/figures.md) has the current numbers.

## Promises that are broken in rare cases

| Problem | Where |
|---|---|
| The simulation of all features breaks a rule in 15 of CI's 1,549 seeds, which `--known` lets pass: 8 frames never told to a sink, 4 with lost cycles, 2 out of order and 1 repair past two seconds. The aim is 200,000 clean runs. Most of what fails involves attached chains or graphs. Some of it may be the oracle's fault. | [mixed-simulation](mixed-simulation.md#what-is-open) has the kinds and their counts. |
| When a graph's spared stage fails on one node, the graph moves, but even a protected one lacks that input for over a second: the partial result reaches the sink before the fallback's. | [graph-faults](graph-faults.md#what-is-open) |
| A camera that hears of a new spec over a second late starves its graph's join meanwhile. If a sink's agent hears late too, that sink is never told of those frames. | [graph-faults](graph-faults.md#what-is-open) |
| With attached lines and no graphs, 6 of 7,000 seeds break a rule. In the worst, a repair's grant and the fallback that carries the chain overrun each other. | [every-frame](every-frame.md#the-last-campaign) |
| A source that loses touch just as a cancel is decided switches all the same. A former camera that hears late goes on beside the new one, and the sink hears of one frame for both. | [every-frame](every-frame.md#what-cannot-be-had) |
| After all controllers restart with TLS on 2 cores, the handshakes put the last verdict off by 2.6 to 4.1 s. A lone vote on plant time takes 2.7 s. | [roll-call](roll-call.md#again-on-separate-machines), [changed-tests](changed-tests.md) |
| A false switch that no earlier stall has announced can take the reserve from a real failure's first frames, past their `gap_us`. | [link-notices](link-notices.md#on-separate-machines) |
| A machine that stalls for 44 ms displaces healthy chains, in 6 of 20 rounds of pauses. A restart of the controllers forgets the learned wait. | [roll-call](roll-call.md#again-on-separate-machines) |
| An agent passes no frame while it installs one message. With 20,000 grants that takes up to 460 ms on a busy machine, and costs cycles. | [keep-alives-first](keep-alives-first.md#one-verdict-on-20000-chains) |
| A controller that has not applied a token's revocation, be it cut off or restarted, shows that token its own metrics. | [revoked-tokens](revoked-tokens.md#calls-that-need-no-quorum) |
| Without attached chains and graphs, 4 of 7,000 new seeds lose one cycle too many. Those that were traced had a failure or a second change within a period or two of a move. | [long-campaigns](long-campaigns.md#what-is-left) |
| Healing can give a whole graph the grants that it had without an end, as its protection. The status says protected, and one failure then cost a sink 464 cycles. | [outside-check-4](outside-check-4.md#what-broke) |
| Seen once each: a timed change was made 20 s late, just after the controllers' wall clocks were set right; and a graph on a fallback did not list one of its links as exposed. | [outside-check-4](outside-check-4.md#what-broke) |

## Not begun

| Work | Why it matters | Aim |
|---|---|---|

`src/` was to shrink from 62,000 lines to 57,000, and has grown to 73,000 with batches and graphs. [One forwarder](one-forwarder.md) saved no lines.
The search for contested room [stays among the ledger's rules](ready-now.md#one-of-each-in-the-ledger).

## Aims that are missed

| Measure | Aim | Where |
|---|---|---|
| Outage p99 when 40 nodes fail | 110 ms | [Figures](../docs/figures.md#outages); [repairs](repairs.md) has what was tried. |
| Goodput at five times the peak load: 80 to 91% | 90% | [overload](overload.md#from-half-the-peak-to-most-of-it) |
| The rate on an idle 32 cores is 4% lower without the deleted threads. Huge pages were not measured in a long run, and the planner's value of gaps for batches [is thin](batches.md#from-88-to-96). | No loss, and no trick under 5% | [threads-and-tricks](threads-and-tricks.md#all-deletions-together) |
| Decisions a second: 1.2 to 1.5 times etcd's puts. The controller's thread is full, and nothing in its profile stands out. | Twice etcd's | [less-work](less-work.md#plain-chains) |
| Fully protected decisions on 8 cores: 3,600 to 4,100 a second, which is twice 0.2.0's by the same script | 7,000 | [less-work](less-work.md#protected-chains) |
| Chains held with batches where links run out first: up to 3.5% fewer than with none | Never fewer | [batches](batches.md) |
| After 50 failures, 24 full plants lack 3 of 2,496 chains and 8 of 1,477 protections. Gaps on trees are 12% longer, and 47% on the worst. | None, and 10% | [healing](healing.md#open) |
| Outages of batched chains | Two cycles more than without batches | [batches](batches.md#live) |
| p99 at 20,000 changes a second with 1,000 agents. On a saturated network, losing the leader starts one election after another. | 20 ms on one machine, and 50 ms on a hundred | [agents-in-a-burst](agents-in-a-burst.md), [separate-machines](separate-machines.md#the-site-once-more) |
| A controller's memory stays near 950 MiB for 40 minutes, with peaks of 1,317. A slow rise is not ruled out. | Flat, within 1 GiB | [memory](memory.md#why-it-crept-and-where-it-ends) |
| Real frames on time for ten minutes | 99.9% at 20 ms. It has never run on a quiet host. | [real-frames](real-frames.md#ten-minutes-twice-and-never-on-a-quiet-host) |

## Limits of the design

- A fork costs a guard that it need not ([graphs](graphs.md#planning-a-series-of-lines)).
- Nothing shows that an idle program has recovered, and one sick process of two on a node is not named ([sick-programs](sick-programs.md#whose-fault-is-a-failed-frame)).
- Headers are booked at their worst, 11.4%, where 4.2% could do. Whoever can read a link can copy the mark that filters a flood ([real-hosts](real-hosts.md#headers)).
- Up to 10,000 chains, advice delays its own refusal by up to 10 ms ([less-work](less-work.md#a-requests-waits)).
- A list of chains sorts them all, in 80 ms on the site ([a-truthful-page](a-truthful-page.md#what-open-pages-cost)).

## Not tested

- Batches have run on no GPU, and the warning of real-time throttling has never fired.
- The simulation has no HTTP server and no programs' sockets, so its rules for a hung process are a second copy. It does not find the entry that aborted 0.2.0 ([mixed-simulation](mixed-simulation.md#what-it-finds-in-020)).
- Making room, large changeovers and sick controllers [were measured](overload.md#measured) on one machine only.
- The outside checker cannot keep up with the site, and does not measure its relay's stalls ([outside-check-4](outside-check-4.md#not-tested)).
