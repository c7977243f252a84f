# Whose reserve it is

## The problem

The ledger keeps reserve for the fallbacks that *cover* a part. Agents start those that *might* help. Wherever the two sets differ, [the arbiter](reserve-claims.md) must put the first before the rest.
Each row's test was seen to fail first.

| Bug | Lost in its test | Cause | Rule now |
|---|---|---|---|
| N1085 | 64 cycles in a second | A failing program started the fallback around the link into its node, as an equal. | Only the way around the node has reserve then. |
| N1084 | One frame of a bystander | A freed job went on beside its successor's. | A newer grant passes in slots that a freed one has taken only if there is room for all. |
| N1084 | The same | A freed fallback counted beside its successor. | A freed claim is no rival. |
| N660 | No cycle: it counts 180 needless parcels | With pulses, a deaf node told of its first silence at once. | It waits one pulse's time. The gap allows for two tellings, and its own witness needs one. |
| N660 | 1 to 4 cycles | A node whose hearing came back took the neighbour that it had yet to hear for dead. | Its notices say that it is in doubt, and such claims go last. |
| [N1310](bugs/n1310-fallback-stops-for-late-repeats.md) | 57 cycles | Late repeats stopped a real fallback. | A failure is taken to last as long again. |
| [N1311](bugs/n1311-reserve-behind-a-passive-switch.md) | All for 0.9 s | A passive switch looked like several dead nodes. | Two silent nodes point to what their ways share. |

A fallback that is started for two reasons now claims by the better one. That has no test of its own.

I built 82588c13 again to check the first three against their seeds. Seeds 110040894 and 110043318 failed there, showed these causes in prints, and passed with only these fixes.
Seed 110008510 belongs to an earlier commit, and was not repeated.

| Other options for N1084 | Why not |
|---|---|
| The ledger keeps freed slots for a period | Every repair would wait, for a clash that is rare. Not built. |
| The meter gives a freed frame's slots back | A running job cannot be stopped, so the lane would really be overbooked. Not built. |
| The arbiter judges each slot by the table of its own time | Exact, but it sums the table again for each change during a large repair. Not built. |

## The crowded ring

The mixes have one edge node on each switch and few protected chains, so fallbacks seldom share a slot. `tests/simulation/crowded_ring_test.cpp` fills six nodes with protected chains, breaks one part, and holds each sink to its `gap_us`.
Its first draft ran seeds up to 1,000, with and without graphs, after the fixes above.

| Switches | Runs with too long a gap | Causes |
|---|---|---|
| With agents | 0 of 1,815 | |
| Passive | 12 of 1,854 | [N1313](bugs/n1313-two-fallbacks-one-pacer.md) four times, and likely twice more; [N1312](bugs/n1312-n1314-reserve-on-passive-switches.md) four times; N1314 once; one not traced |

## What stays open, and why

**K40.** For 45 ms a late link and a second failure look the same. [The argument](reserve-claims.md#what-no-arbiter-can-do) still holds, and nothing was changed.

**N714** now has a test. With 60 slow senders offered to a trunk of 100 Mbit/s, the admitted runs let 48 full frames come at once, which is 5.9 ms ahead of the news. On paper:

| Option | Why not |
|---|---|
| Send news in the reserved class | Its wait is then bounded by other chains' `queue_us`, of up to 65 ms. |
| Let the ledger bound each port's busy spell by 4 ms | That is the fix. It refuses chains that fit today, so stored ledgers would need an exception. |
| Let a late keep-alive start all fallbacks further on | That bounds the wait by a tick and 8 ms for each crossing, which is more than `gap_us` allows. It also starts more fallbacks without reserve. |

**N294.** The planner could book whole frames on partly reservable links. But 90% of 100 Mbit/s is 1,406 bytes in a slot of 125 us, which is less than a frame, so such links would carry no full frame at all. Nothing was changed.

## Wrong guesses

- N660 was put down to pulses. The loss came as well without any, at the end of the deafness.
- Seed 140001294 looked like a contest for the reserve. Its fallback was never refused.
