# A second reading of the defaults, the parts and the one repair policy

When a fault test fails, the system is to be fixed. A wrong test may be replaced only by one as strict, and somebody who did not write the change has to check that.
This is that check, for all changes of tests, checkers, seed sets and [promises](../docs/promises.md) since 1bbe3330. The reader is a language model that wrote none of them.

## Weaker, and made strict again

| Change | What it let through | Now |
|---|---|---|
| A word past its deadline was not held against the specs | Any late result, even of a spec that never was | Its spec must have been asked for before. Only its end may lie further back. |
| A jump of plant time of over 1 ms cleared a node's lane uses | A jump without a cause | Only after a controller's clock has stepped |
| A silent switch explained a verdict on a hosted device | A device with a second, sound cable | All its switches must be silent. |
| The excuse for room that opened late held for failures of any size | Room that opened at any time in the outage, with no further search | Room must have opened after 1.4 s. |
| Five tests of agents were pinned to plants that never pause | Whatever the default waits break in them | Each runs both ways. See below. |
| `LargeFailure.OneEntryRevokes*` lost its last check | Chains that stay `displaced` for good | It is back, for the time after the planners have run. |
| `test_triggers` no longer checked the first word's `skipped` | A wrong first count | It is back. |

With the default waits, two of the five pass as they were. One holds back two results in place of one, each only until the last old one. One needs its sink to die for a period longer, since the first new result comes that much later.
The fifth shows [N2721](bugs/n2721-n2722-slow-neighbours-and-late-fallbacks.md), and is now marked as expected to fail. There the pin had hidden a real loss.

## Weaker, and left

**The two seconds.** A leader that lacks the time for its searches now leaves chains `displaced` past 2 s, unless they have `readmit`. The promise had no such exception. Before, it revoked them for want of time, which broke promise 4 instead.
[The new choice](one-repair-policy.md) loses no chain, and the manual states it. But it is a missed promise (N2640), and no mend. Room also has to open within 1.5 s to save a chain, where it was 1.6.

**N2584's script.** It first demanded an exact count whenever the chain kept its grant, and one of its 12 seeds failed that. It now demands it unless the sink's other host has told a part.
That is the manual's rule, and the general check of the counts still covers every seed. So it is rightly different as a test, but the claim is smaller: a mere pause of a PLC's host can still leave a count unknown.

## As strict, or rightly different

| Change | Verdict |
|---|---|
| The GigE test's second, slow cable | As strict. It gets the long packet delay back, and the checks are the same. |
| The joint bound on a port's memory, in both checkers | Rightly different. See below. |
| `scene_regions.cpp` | The same with agent switches, and new ground with passive ones. It asks the product which probes there are, so it would not notice a missing probe. [Four of 400 seeds fail](silent-regions-on-passive-switches.md), none of them in CI's 40. |
| The other changed tests of large failures | Rightly different: the mode that they tested is gone. W8's expected failure became a demand. |
| `in_booked_slots`, the camera's pace, the pools, the warning after stalls, the default machine's costs | Rightly different. Each follows an intended change, and keeps its checks. |
| The outside checker's rules for parts | Stricter, since they now span hosts. Its rule for late parts runs only by hand; in CI it had only ever been given an age of 0. |
| The seed sets and planted bugs | Three sets more, and none less |

**The joint bound is sound.** A port sends whenever it holds a frame of either class, so their sum waits only for foreign bytes, and each cable caps its two classes together.
The checkers share no code with the product, but they share that argument, so only played packets test it. We played 80 plants of `test_port_levels` at the least memory that the checker accepts.
The joint bound decided at 314 of their 416 switches, and no packet was dropped.

## The new code

| Code | Finding |
|---|---|
| Rationed rechecks of levels | They cannot admit too much, since a skipped recheck leaves levels too high and never too low. **N2820, mended:** a "no" is not always harmless. A refused promotion costs a protected chain its fallback, and a refused return an aborted chain its old room. Those now get their recheck. Found by reading; no test shows it. |
| The pass's barrier between priorities | It relied on the tasks' order, and would have waited for itself in any other. We found no way to get one, and it now looks only at earlier tasks. |
| Zones on threads, postcards, copy-ahead, bells, overdue tasks | Nothing found. We followed lifetimes, the order of loads and stores, nonces, lengths, and what a program can write into shared memory. |
| TLS | Sessions are not resumed. The only new code exports the postcards' key. |

All of that was reading. None of it ran under a sanitizer here.
