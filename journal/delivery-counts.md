# Counts that never go backwards

Partly superseded by [roll-call](roll-call.md#counts-that-never-fall): presumed losses are no longer taken back.

## The problem

Around restarts, `/v1/delivery` showed 200 of 200, then 0 of 255, then 309 of 309, and an ended chain alternated between two values.
Each controller replaced its record of an agent with whatever came last, and worked out a dead sink's cycles from its own memory of
verdicts, with two flags for whether that was final. Chains in a dead region counted nothing at all.

## The rule

Every number in a record is a lower bound, and records merge by maximum. `lost` is not merged: it is what remains of `cycles`.
So a controller can presume a dead sink's cycles by raising `cycles` alone, and if the sink comes back its own counts fill them
in. The flags went, and with them the controller's need to know who has just started. A record only has to be true, not recent.

A maximum never forgets, so nothing false may enter it. Three things did, or would have.

| What | Guard |
|---|---|
| A sink on a lagging follower counts a retired chain's cycles as lost | The question says up to when the ledger is known, and a gap stops there. |
| A clock jumps an hour ahead | The controller drops a tally from the future. The sink rewinds when it is corrected. |
| A controller with an old disk presumes cycles for a time that another process counted | It presumes nothing before a majority has answered. |

## Wrong guesses

I thought that reading from a majority was enough, since tallies are sent to all. The simulation found counts that fell by a few
cycles in 0.3% of storms. A sink takes cycles back when a chain is retired without draining, so the higher figure lived only in
the controller that had shown it.

| Step | Storms in which a count fell |
|---|---|
| Read from a majority | 0.3% |
| Also write back to a majority before answering | 5 of 3,000. In the three that I traced, all controllers had crashed. |
| **The agent also remembers what it has told** | 0 of 3,000 |

The price is that a retired chain can keep a few good cycles which it was not due.

For a sink whose clock was set back I first dropped the gap before the step, which also dropped real misses in a tenth of the
simulated runs with steps. Rewinding is simpler and exact.

## The start of a cluster

`up --backup` began with 1 to 4 lost cycles, because a sink counted from its own first table while other agents were still
starting. A sink that takes over a running chain now counts from the first frame, if one comes within a second.

## A sink that restarts under a displaced chain

A sink that has just started counts a running chain from its first frame, if that comes within a second. It did the same for a displaced chain whose new grant
was still loading, and so left out a second of lost cycles (`--regions --seed 61`). The grace now needs a grant that had started. The seed is its only test.
