# A port's delay follows its load

**The problem.** With passive switches, hosted devices and attached chains, release 0.6.0 held 7 to 81% of what the same plant holds with agent switches. On a plant with two central server rooms it held 94 chains of 1,410,
and a plan took 10 to 200 ms. Each segment fixed a `queue_us` for each port while that port was empty. A short one closed the port to all later chains, and a long one became a burst in every later port.
[The manual](../docs/switches.md#the-rules) has the rule that replaces this, and [the old entry](queue-bound.md) what we tried before.

We tuned on seed 1 of each family and on that central plant, which is not in the repository; `halls` is its like. The counts below are of those, from the planner alone, in the generator's order.
`carry_mbps` is lifted in both forms. Times are processor time on a busy machine.

## What is stored

| Option | Why, or why not |
|---|---|
| The ledger stores each port's level | The log and the snapshot would need them, and a release of a grant would change stored data far from it. |
| **The levels are the least solution, and follow from the grants** | Nothing is stored, and `verify` and the outside checker work them out afresh. Any sound set of levels lies above the least, so whatever the ledger admits, they accept. |
| The same without rounding | Every admission would move every level after it. With 16 levels in a doubling most move none. Eight gave no measurable time, and lost 8 to 22 chains of the central plant. A least step of 8 µs took up to a quarter off a plan, since the small class of a trunk has thousands of segments. |

Adding a grant only raises levels, from below, so that gives the least solution in any order. After a release they fall from above, and around a loop some can keep each other up.
That is safe, but a follower could then turn down what the leader took. So when a booking fails, the ledger works out afresh the levels that bear on the limit (`Levels::recheck`). Planners skip that, and the leader [rations it](bugs/n2760-a-recheck-for-each-lost-race.md).
We expected such levels to be common. On a ring with random segments 300 rounds found none; it takes even loads of half a link or more.

Lists of 0.6.0 keep their own rule. Taking their sum as an allowance would be kinder to newcomers, but rounding would fail full ledgers, and a stored `gap_us` rests on the times of single ports.

## The bound itself was the first limit

With allowances that never run out, the central plant held only 1,045 chains, since the spines' shared memory was full, and `conveyors` 1,011. Two tighter bounds came of that:

- **A camera's own lead.** It waits in the camera's card, which smooths it. That wait, of 100 to 250 µs, used to count as lag too.
- **A port that feeds the next one whole.** Its bursts are then bounded together, and do not grow around a ring. One segment that leaves on the way ends that for the port.
  A bound that charges only for those that leave needs a sum for each pair of ports on a way, and is not built.

## Headroom

An allowance that runs out stops the levels of its ports and of all ports before them. So a handful of tight segments decided everything: with a headroom that a last resort could cut to 0.6 of itself,
small changes of other constants moved `halls` between 1,129 and 1,453.

| Headroom of a port | Result |
|---|---|
| 2 ms for each, as far as the deadline allows | Central 711, with the looser bound and other trees. Loose chains paid for it with higher rates, and tight chains still got none. |
| Half of the segment's own lag, and eight frames | Central 793, even as a firm floor. **A wrong guess:** a server's port gets the bursts of others, whose lags are longer. |
| **Constants: 350 µs on a trunk, 1,200 µs to a server, 20 µs in the small class** | With 800 µs to a server and 400 on a trunk, central held 1,236; with 1,100, 1,340. |

Those constants fit fast links. On a trunk of 100 Mbit/s each chain adds a frame of 123 µs, and chains with 190 ms to spare got 2.5 ms: 19 of 61 fitted, where 0.6.0 held all (N2207). No family that we tuned on has such a link,
and a test of a known issue showed it. So up to half of the slack now also buys the time for a frame from each like chain that a port could hold. In 54 small plants with trunks of 10 to 1,000 Mbit/s, that holds more than 0.6.0 in 8, and one chain fewer in 2.
It cost `conveyors` 11 chains and `rings` 7, on seed 601. Counting full frames for small results too took a tenth more rate from their pictures, so they count a quarter. The tables below are from before that.

A new chain that cannot afford the constants is refused. In a plant with at most 64 devices it is not, since there few others can lose by it, and release 0.6.0 admitted it. The number is a judgement, and was not swept.

## What each change gains by itself

Each row takes one change out. The least step and the price of memory in the choice of a host came later; that price added 11 and 28 chains to the central plant in two other orders. Hosts, trees and classes are `assign`'s.

| | Central | `conveyors` | `halls` | `rooms`, a quarter of the memory | `rooms`, each fifth deadline cut to 55% |
|---|---|---|---|---|---|
| Agent switches | 1,410 | 1,230 | 1,447 | 1,315 | 1,282 |
| **All** | **1,419** | **1,052** | **1,456** | **1,322** | **1,303** |
| A camera's lead counts as lag | 1,322 | 1,050 | 1,456 | 1,319 | 1,305 |
| No port feeds another whole | 1,419 | 932 | 1,456 | 1,318 | 1,304 |
| Chains without headroom are admitted | 691 | 1,032 | 1,456 | 1,321 | 891 |
| A standby leaves its host's zone | 1,140 | 1,053 | 1,448 | 1,309 | 1,304 |
| A first grant leaves no time for its twin | 1,365 | 1,068 | 1,357 | 1,316 | 1,298 |
| The first stage is not tried on the hosts first | 1,409 | 1,052 | 1,456 | 1,318 | 1,304 |
| Allowances never run out (unsound) | 1,425 | 1,054 | 1,456 | 1,319 | 1,304 |
| Fixed budgets: the constants above | 870 | 990 | 949 | 959 | 1,258 |
| The same, with 200 µs on a trunk | 770 | 891 | 843 | 1,168 | 1,171 |
| The same, with 600 µs | 803 | 1,021 | 818 | 820 | 1,274 |

A standby in the other room sent each picture across two spines, and survived nothing more, since the camera's host was in the first room.

**Fixed budgets lose everywhere.** A budget is also the lag, so every burst is as large on an empty plant as on a full one, and the memory goes first. We wrote them as lists, so the first of the two tighter bounds did not apply to them.

## Renewing the segment in the way

Allowances that never run out gain at most 0.5%, so no renewal could gain more on these plants. Therefore nothing is renewed in the background. A refusal names the chain in the way, and `make_room` plans that chain anew,
as an ordinary move with no lost cycle. That is also how grants of 0.6.0 give way.

A move's two grants flow together for a moment. A hosted camera's stretch counts once then, but an agent's segment twice. So an agent's segment that has nothing to spare, and no other way, cannot be renewed.

## What else had to change

| Part | Now |
|---|---|
| What a failed booking blames | A grant can overfill a port that it never passes. So every port that feeds a passed limit counts as overbooked, and callers that look at a grant's own ports stay right. No lag grows past its allowance, so one overbooked port does not overbook the plant. |
| Freed room | It keeps the ports before each share, and counts wherever it lies. The decider keeps a second set of levels with it, since adding it for each of a failure's thousands of repairs would take seconds. |
| Room for displaced chains | A port whose queue could not double is scarce. Seed 5 of `--passive` found that a request took the last of an allowance while a displaced chain waited. |
| A refusal's time | Only the first set of hosts is explained, and sets whose stretches are full are skipped. Together with a change of the headroom, that took a plan on the central plant from 28 to 3 ms. |

## On seeds that we did not tune to

`bench/planner/deployed.py --seeds 601 602`. Cells are the share of what agent switches hold in the generator's order. Every ledger passed `verify`.

| Family | The generator's order | Shuffled | Tight deadlines first | Loose first |
|---|---|---|---|---|
| `halls` | 100.7; 100.3% | 100.7; 100.3% | 100.7; 100.3% | 100.7; 100.3% |
| `campus`, 200 edge nodes | 102.7; 103.3% | 102.6; 103.1% | 102.7; 103.3% | 102.5; 102.7% |
| `steelworks` | 100; 100% | 100; 100% | 100; 100% | 100; 100% |
| `rings` | 104.4; 104.4% | 104.4; 104.6% | 104.5; 104.6% | 104.2; 104.1% |
| `rooms` | 98.6; 99.1% | 99.0; 98.0% | 100.3; 100.2% | **81.6; 83.1%** |
| `conveyors` | **81.6; 84.6%** | **85.6; 85.2%** | **88.0**; 90.4% | **76.6; 78.8%** |

The whole campus (1,000 edge nodes, seed 601) holds 14,664 chains against 14,240. The central plant holds 1,432 against 1,410 with a small class and `assign`'s trees, 1,162 with one class, and 410 with every device in tree 0 too.
Its ledger and one of `conveyors` passed the outside checker, and `simulate --aim 20` found no stay above half its allowance. Twice the memory (seed 501) changed no count, but took `conveyors` from 82 to 100%.

A plan, in `schedule` with a core to itself and with refusals explained:

| | `steelworks` | `rings` | Whole campus | `rooms` | `halls` | `conveyors` | Central | Central, one class |
|---|---|---|---|---|---|---|---|---|
| Mean, ms | 0.19 | 0.47 | 0.54 | 0.85 | **1.10** | **1.51** | **1.81** | **8.7** |
| p99, ms | 0.8 | 3.8 | 13 | 7.0 | 7.6 | **24** | 14 | **94** |

## What stands in the way

- **`conveyors`** runs out of memory in ports of 16 and 32 kB. A ring's cable alone can bring 7 kB at once, since its jitter is 40 µs. Bounding both classes together on each cable would spare a little; it is not built.
- **`rooms` with loose deadlines first** runs out of lanes, and agent switches do not (98% in that order, seed 501). Long jobs stay on their cameras' hosts, so no node is left for short periods.
  Trying first the hosts that have jobs of the same period gained 26 chains there, and lost 64 on the central plant, so we dropped it.
- **A plan's time** is spread thinly. Moving the levels takes about a quarter, since a grant is tried, undone and then booked. Keeping a trial's result for the booking is the next step. A chain with a standby takes 4 to 7 ms.
