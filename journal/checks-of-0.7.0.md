# The checks of 0.7.0 against earlier releases

A tester that is a model, and had not written the code, made these on e6344168, and most of them half an hour earlier too. Its one find was [N3000](bugs/n3000-healed-onto-a-lossy-trunk.md).
The machine had a load of 40 to 100 on 32 cores. [The record against the promises](outside-check-of-0.7.0.md) is another check.

## Data

Each release was built from its own commit, filled a plant until it refused chains, and was killed. This release then opened its directories twice, and restored its backup.

| Release | Result for 48 chains and 69 idempotency keys |
|---|---|
| 213c792 and 5f5c97e, which have no backups, and 66dbdd8 | All run. The 15 grants that today's `verify` names as unproven were placed again, and the others are the same. |
| 796ca03, eab1138, 93046f2d, 6eda2839, 4665c882 | All run, with the same grants. |

Running plants of 0.6.0 and 0.5.0 then followed [the manual](../docs/upgrading.md). They had a ring of four Linux bridges, TLS, hosted devices, and programs with their own release's SDKs that were never restarted.
There were two trackers, in Python and in C, a protected chain, an open trial and a timed change.

- Results came again 6 to 8 s after the stop, on the same grants and fallbacks. Both states went on, from the agents' files.
- The trial committed, and the timed change came within 0.1 s of its time. Tokens, a key and the counts were kept.
- A drain moved the stored grants, the old backup was restored, and the way back to the old release worked. No PLC heard a cycle twice or out of order, and no old state returned untold.

## The programs of 0.6.0

Its four demos with real programs and its two adapters ran unchanged. Its `openapi.json` has no call, field or value that is gone or has another type.

We also ran 35 modules of its own end-to-end tests, with its SDKs and examples, against the new program. These failed:

| Tests | Why |
|---|---|
| 31 that use its outside checker | It takes `queue_us` for a list. **A client that reads the hops of new grants on passive switches must be changed,** as the changelog says. |
| One that compares `explain` with the old manual | The grant is another. |
| One with a protected chain on a model with two processes | That is now refused, as the changelog says. |
| Two that wait for a miss after an answer that is 20 ms late | Such a frame now goes on, and meets its deadline. |
| One that waits for a miss after a stage is killed | The repair was over before the next frame. |
| One that looks for a node's name anywhere in the ledger | The ledger now has `agents`. |

## The scripts of 0.5.0's bugs

We ran all 223, those that need earlier releases too, and one for N3000. N1514, N1593, N1596, N1598 and N1639 showed, as on 0.6.0. N1595's passes, since the example now books more, but its stricter copy in `tests/known` still shows it.

Ten scripts had to be adapted:

| Scripts | Change |
|---|---|
| N1640, N1646 to N1648, N1650, N1651 | Their stand-in for an agent speaks the new protocol. Three now first prove that it is understood, since one that is ignored would pass. |
| N1509, N1631 | `queue_us` may be one number, and those ports go to the outside checker. |
| N1624 | The shared model has two processes on each node. |
| N1623 | The other room is cordoned at first, since the chain now begins there. Our first try mirrored the scene instead, and that found N3000. |

The first eight still show their bugs on 0.5.0.

## What failed once

All these checks ran side by side, twice, on the busy machine. Each of the following passed when it was run again.

| Failed | What we know |
|---|---|
| N1549's script, both times, with gaps of 1.5 and 1.1 s | Its bug makes a gap of 4 s. In 14 further runs beside 0.6.0, both had 0.1 to 0.3 s. |
| Those of N1561 and N1638 | Two further runs passed, as on 0.6.0. Both bugs have a rest that is still open. |
| N1592's, and the set-ups of N1588, N1600 and N1680 | Not traced |
| The pilot, the strip, and two tests of examples | The pilot had 205 of 212 results on time, and the strip 210 of 212. Not traced. |
| One upgrade in each run, where a chain then had only 84 to 86% on time | It showed again in one of four runs under that load. The misses that we read were `overran`, of Python programs with a `wcet_us` of 2 or 3 ms. |

None of this has run on an idle machine.

## The package

The `.deb` and the tarball were each unpacked elsewhere, and followed [the guide to programs](../docs/programs.md): about 100 results of 100 were right through a drain from Python to C. A chain all in C kept its state.
Neither was installed, so the units and the package's scripts did not run.

## Building eight releases

Most of a file's time goes into headers, so we compiled up to 16 files of a folder together, at `-O1` or `-O0`, and split a group whose private names clashed. The 565 files of 0.6.0 made 123 objects in four minutes.

## On the final code

All of this ran again on bd4db404, while sanitized tests used the idle time. The data of all eight releases opened whole, both upgrades of running plants kept everything, and both packages ran their chains.
Of the 224 scripts of bugs, 219 passed. The other five are N1514, N1593, N1596, N1598 and N1639, as on 0.6.0.

One more test of 0.6.0 is outdated, and failed twice. It waits for results to be late behind a slower old spec's, and [those now come early](bugs/n3061-late-results-behind-held-ones.md). Nothing else failed.
