# The log holds effects, and no commands

## The problem

Up to 0.4.0 every controller applied every command by all of the ledger's rules. So each fix of a rule changed the meaning of old entries, and had to wait for a
feature version while the old rule stayed in the code. A release of nothing but fixes added 93 such branches. Getting rid of them took
[a converter](converter.md) of 14,000 frozen lines, and that must not be needed again.

## Options

Only the chosen one was built. What I say of the others is reasoning.

| Option | Why, or why not |
|---|---|
| Log the leader's decisions, and replay only `step` and the checks | `step` is 80 lines, but the status that follows from it takes `settle`, the orders and the needs. Those are thousands of lines, and most fixes are there. |
| Log commands, and send a snapshot to a controller that has other rules | After a crash and an upgrade, nobody can replay the end of the log. |
| Log commands, and their effects in a later entry | A client would have to wait for two commits, or the last commands would again need old rules. |
| The leader applies commands to its only ledger at once, and holds back all that it says until the commit | It needs no second ledger. But every reply, table, count and snapshot must be held back, and one that is forgotten tells of a decision that may be lost. |
| **The leader decides on a second ledger, and logs the effects** | Chosen. Every other part still sees only what is committed, so none of them had to change its logic. |

Three choices follow from it.

- **The decider has a thread of its own,** because the controller's thread is what limits the rate.
- **Followers keep their deciders up to date.** That takes about 7% of their processor time. Otherwise a new leader would first have to book every grant again,
  at the moment when chains may be waiting for a repair.
- **Statuses are logged as differences, by their fields' numbers.** No code lists the fields of a chain, so new ones need no work here.

## What it costs

I replayed one scenario, with 7,500 chains on 1,000 edge nodes and then 5,000 changes a second for 6 s, on three controllers. The three programs took turns,
three times each. "Commands" is the new life cycle shortly before this change.

| | 0.4.0 | Commands | Effects |
|---|---|---|---|
| Processor seconds of all three controllers | 14.6; 15.4; 15.8 | 18.0; 16.2; 17.4 | 18.2; 18.4; 19.3 |
| Of the busiest `controller` thread | 1.23; 1.34; 1.41 | 1.61; 1.49; 1.62 | 1.43; 1.54; 1.61 |
| Of the leader's `decider`, and of a follower's | | | 1.2 and 0.4 |
| Most memory of a controller, MB | 191; 191; 194 | 223; 213; 213 | 246; 244; 236 |
| Log, MB | 10.1 | 10.8 | 25.5 |

So effects alone cost 8% more processor time and 12% more memory, and the log is 2.4 times as long. The thread that limits the rate has no more to do than before.

`hollowmere bench` ran on six cores that other tests were using too, so its figures are rough. They need repeating on a quiet machine.

| | 0.4.0 | Commands | Effects |
|---|---|---|---|
| `--part rate --edge-nodes 1000`, decisions a second, in the one quiet run | 14,823 | 10,012 | 9,662 |
| The same, the median of six busy runs | 7,581 | 4,499 | 4,398 |
| `--part waits --traffic 0.05`, median until `admitted`, ms | 1.8; 2.3; 2.1 | 2.0; 2.3; 2.7 | 2.4; 3.0; 2.2 |
| The same until `running` | 3.9; 4.1; 5.5 | 3.7; 4.3; 3.3 | 4.0; 3.6; 3.2 |
| `--part outage --edge-nodes 100 --traffic 0.2`, p99 of its first fault, ms | 70; 70; 80 | 80; 80; 90 | 80; 80; 90 |
| The same of its fourth | 140; 130; 170 | 140; 130; 150 | 150; 180; 180 |

**The rate misses the aim of staying within 5% of 0.4.0.** Most of that gap was there before this change.

## What it buys

- A fix of a rule needs no feature version and no converter.
- A rule that fails a check stops only the leader, before anything is logged. In an earlier release, no controller could get past one such entry.
- An index that is out of date on one controller can no longer make the ledgers differ.

Each controller still works out two things by itself: what a grant books, and how much of the past it keeps. A change of either needs a feature version.

## How it is checked

The simulation's record applies the commands to a plain ledger of its own. Every status that a controller serves must equal the record's, and at the end so must all of
its tables, byte for byte. No difference showed in 300 seeds. One of them failed another check, on a sink's count.

The fuzz target `entry` decodes damaged entries. A review found two faults that the simulation had not shown: [N580](bugs/n580-own-entry-comes-back.md)
and [N581](bugs/n581-stuck-decider.md).

## What I guessed wrong

I expected followers to get much cheaper, since they no longer settle anything. They did not. By the profile most of their time goes to cache misses in the
bookings and the statuses, and replaying has those too.

## The rules in 0.7.0

| What changed | How it is stored |
|---|---|
| A chain's status | Only the fields that differ from its last one (`base/difference.h`). A new spec or grant is stored once in an entry. |
| Changes, entries of the history, ended duties, a key and its answer | Whole. |
| A part's health, an agent's address or key | The new row. |
| Tokens, programs, nominations and the other small tables | Their difference. |
| The plant | The nodes, links and probes that differ. Release 0.6.0 has stored the whole layout. |
