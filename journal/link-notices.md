# One notice for a link

## The problem

A neighbour that missed a keep-alive sent a notice for every protected grant, at every tick. With 20,000 chains that is two million a second, and they all
went to the agent that was late. It read up to 16,384 datagrams before its next keep-alive. `bench/agent_pauses.py` on release 0.2.0, on a busy machine: merely loading
the star left all 20,000 chains displaced, with a stall of 1,156 ms. A pause of 300 ms left 15,600 displaced after 4 s. That run revoked none; others had revoked up to 19,500.

## Options

| Option | Verdict |
|---|---|
| Bound the reading by time | Needed, and done. Alone it would drop keep-alives with the flood, and degrade the link. |
| No notice over a link that is itself silent | Cures the star, but not a longer path. |
| Notices only for chains that carry frames | Done, and it alone would have passed the benchmark, where 1% do. It does nothing for a plant where all do. |
| **One notice for the link; each node remembers what it means there** | Chosen. |

A node learns that by the same walk along each grant as before, once, and for at most 2,000 grants in a tick. Changed grants are looked at again. Notices for one
grant remain for a program that fails, and until every agent of an upgraded cluster knows the new kind. Removing a grant also searched a list of all that cross each of its
links, so a table of 20,000 cost their square. I did not measure these changes apart.

**My first version brought the storm back, on rings.** To survive a step of the clock, it took a notice that was much older than the last for news. Paths of different
grants can form a ring, so notices that had waited in a paused switch went round and multiplied. No test or simulation showed it. On 36 machines the second of four stopped switches
saturated eight hosts for good, and 207 chains were revoked. In a unit test 100 notices became 4,120. A node now passes on only what is newer than all before it.

## A link that fails one way

The end that misses keep-alives is the receiving one, and the frames are kept at the other. That one learnt of it only from `deaf_ms`, after 44 ms. The field is now set from
14 ms on. Below the detection time it only starts fallbacks, so lossy links are not reported more often. An end discounts the time in which it was late itself. At first it did so
only at its tick, after it had read the complaints, and so switched after each stall of its own. The stated gap needed no change: it already allows a tick for the other direction's phase.

## Measured
