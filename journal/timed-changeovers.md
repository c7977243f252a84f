# Changeovers from a folder, at a set time

[ready-now](ready-now.md) supersedes what this says of outages and of cancelling. [one-change](one-change.md) supersedes its life cycle.

## The problem

An engineer's trial of the first release found no way to say "prepare now, switch at 06:00". With cron, `apply` took 4.2 s to load
the models, and each chain switched when its own model was ready. A plan approved the evening before went stale when a drain moved
one of its chains. There was no pruning, and applying an old export as a rollback ended in `no_room` and left the added chain running.

## Where the next spec waits

| Option | Why not, or why |
|---|---|
| The controller keeps a timer, and applies the changeover at the time | Nothing is reserved or loaded, and the switch needs a leader at that moment. |
| An ordinary move whose new grant has an earliest release | The first guess, and the smallest. But a move gives the chain its new spec at once, and grants of an older spec are never repaired. That is harmless for the milliseconds of a move. Over a night it breaks the two seconds and protection for the spec that really runs. |
| A second, hidden chain for the next spec | It gets repairs for free. But two chains cannot share a slot, so a camera's link would be booked twice, which was the engineer's worst finding. |
| **One status, with upcoming grants that take no part in its state** | Chosen. |

`settle` takes the upcoming grants out, works on the rest exactly as before, and puts them back. The present grants get an
`until_us`, and the upcoming ones a `from_us`. Both go to the agents with the grant, and the source already had a start and a stop for
each flow, so the agents changed in four lines. When the ledger's time passes the instant, the upcoming grants become the chain's
grants *as they are*. If their path is dead by then, the chain is displaced and the usual repair follows. No rule had to be written
for a failure near the instant.

The sinks are not told in advance. They keep frames that come before their duty, and take back misses after a duty's end, so the
ledger dates both at the instant however late it gets there. That is why counts are right after a switch with no controller.

A new chain is the same thing with no present spec. I first meant to treat it as an ordinary chain with a late start. Then a node that
is down for ten minutes at night would have revoked a chain that was not needed until the morning.

If the new grants are not ready at the instant, the old spec still stops. Letting it run on would lose no cycle, but would run the old
product's model on the new product, and the sources would no longer all know one instant.

## Readmission is the same queue

An upcoming grant on a bad path and a revoked chain with `readmit` are both a wish that no running chain depends on. They are two
more kinds of `Need`, at the end of the repair queue. That gave the rest for nothing: a refused one is parked until the ledger counts an
opening, retries rest 20 times as long as they took, and the ledger turns the grant away if a displaced chain competes for it.

Two orders needed care. A chain that has just been revoked goes straight among the parked ones, or it would have its first try before
a higher priority has its retry. And a pass over the parked chains starts again when a part changes, since a node's links come back one
by one, and the room would go to whoever was next.

## Old and new that do not fit side by side

Room that a changeover retires could in principle be promised to a new chain from the instant on. Two things stand against it.
The old chain's last frames are still on their way for a deadline, in slots that the new one's first frames may need. And at every
revision until then, the grants would add up to more than the capacity, which is the one promise that an outside tool can check
by a sum. So it is refused, with a sentence that says why.

What is left is sharing within one chain: an instance goes over the old or the new grant, never both. A timed put first tries copies
of the chain's own grants. On a steelworks booked to 99.86% of its compute, for a fifth of its chains (909):

| Change | Refused as a timed change | Refused as an ordinary move, before | After |
|---|---|---|---|
| Another program, the same sizes | 0 | 193 | 0 |
| 10% more bytes | 416 | 395 | the same |

The engineer's own case, eight cameras from 500 to 600 kB, was refused for six of them in the first release. Now seven fit, and all eight
with `--make-room`, which moves one other chain. They switched together, and were put back by the undo file, with no missed cycle.

The first row was a surprise: the planner looks for a good place, and does not always find the one that the chain is in. So an
ordinary move that loads another program now tries the copies first too.

## Time

The API turns the wall time into plant time once, and rounds up to a hyperperiod, so each period has one frame whatever the phases.
The wall time stays as the changeover's name. A later request for the same time gets the same instant from the ledger, so applying a
file twice, or adding to it, cannot split the switch. A chain has one timed change. Replacing it silently would lose the first of
"day shift, then night shift", so a second time is refused.

Plant time stands still while everything is down, so the switch is then late by the outage. At first only the manual said so, and the
outside check rightly called that a wrong result with an excuse. The leader could re-time it, but then a wall clock that jumps, or a new
leader with a wrong one, would move a switch, and every source would have to hear of that in time. So health compares the two
clocks and says so from 3 s on, and a person decides.

A source that no controller reaches keeps what it was last told. So cancelling is refused in the last second, and an agent that is cut
off from before a cancellation until after the instant switches all the same.

## Saved plans and undo

A revision changes with every drain. I considered showing the revision of the spec in each status, and chose `if_spec`, the spec
itself: a reviewer can read what the plan replaces, and the undo file can be written *before* the change, since it needs no number
from the answer. The undo file carries the old grants, and lets moves interrupt. The command asks dry runs which chains have to, and
after three rounds takes all of them, when the old layout fits by construction.

On the full steelworks, a changeover of 1,338 chains with 26 refusals was undone in 1.9 s, to the same specs.

## What the tests found

The first end-to-end tests passed at once. The simulation and the trials on full plants did not:

- A revoked chain holds nothing, so I booked its upcoming grants again after the revocation. In 30 of 200 seeds they lay on the node
  that had just died. They now come back only if sound; otherwise the change stays without grants and is planned again.
- Copies of protected grants kept their list of unavoidable parts, which made the check that rebuilds that list empty it.
- A waiting chain did not say what it was exposed to, which failed the audit in 1 of 200 storms.
- A second run of `apply --undo`, or a refused one, overwrote a good undo file with a useless one.
- The gap was first estimated from the deadline. For a chain with 150 ms, it said 170 ms and the sink missed 27 ms. It now uses the
  time that the old grant really takes: it says 40 ms where 11 to 49 ms were missed, and 1,040 ms for 1,085 ms with a second of loading.
- The outside check found that a put on a waiting chain dropped its timed change. That was an exception of mine, and without it the rule
  is shorter: a put takes effect now, and the timed change then.
- An attached chain was never ready, since its grant is reported only once a result has come. Before its time, the probe's answer is enough.
- One check of mine was wrong: "no revoked chain would fit". With several stages the planner can find a place on a fuller plant that it
  missed on an emptier one (1 seed in 1,500), so the check keeps to chains with at most one stage.
