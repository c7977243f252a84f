# What the mixed simulation found in graphs

These campaigns left attached chains out. Seeds shift with every change of the product, so they hold only for the commit that is named.

```sh
build/bin/simulation --with graphs protection --without attached --seed 301 --runs 1100                        # A
build/bin/simulation --with graphs protection link_silent --without attached full_plant --seed 5001 --runs 1500 # B
```

At dcb0b65, A broke a rule in 22 seeds. With the first mend and the first two corrections below, it did in 7. At 9c4d65e, B did in 4.
At 4535d24, with everything below, `--with graphs --without attached --runs 1500` did in 2: seed 1283 stays on a failed path, and 1376 loses two cycles on a healthy one. Both are open.

## Mended in the product

**A fallback that could not start whole.** A graph's fallback around a switch may leave its twin at two cameras. It also covered each camera's cable.
Notices go only upstream, so when one cable failed the other camera never switched. The fallback's join then got too little, and the sink lost every cycle
until the repair, while the status said that the chain was protected.

| Option | Verdict |
|---|---|
| Pass a notice along the whole twin, downstream too | Not tried. It needs no more reserve, but notices are one for each link, and their routes would all change. |
| Let the other branches always flow | No. That takes the reserve with no failure. |
| Count a fallback for a part only if every branch that it needs hears of that part | Chosen. `exposure_of` decides it, so the status and the planner agree. The cable gets a fallback of its own. |

The cost: `RandomGraphs` admits 222 of 240 graphs, and admitted 224. The ledger's `trigger_of` still goes by `covers` alone, so it may take the wide fallback
for the one that carries. By reading, that matters only when several failures compete for the reserve.

**A line and a graph of one chain did not share a slot.** The ledger books it once. The agents kept a line's account under no message, and a graph's under
each message. While both released around a change, one copy found the lane taken: one cycle as `no_grant`. A line beside a graph now counts by message.

## The oracle's mistakes

| Message | Seeds of A | Cause |
|---|---|---|
| has counted only | 9 | A retire that does not drain gives up instances by the latest of the sinks' deadlines, and the check took each sink's own. It now also allows no loss if the grant drains. |
| lost cycles on a healthy path | 6 | A sink in `without` that was cut off when its graph was retired counts those cycles as lost once it is back. They were due and were missed, so that is right. The check dated them by the reconnection. |
| more cycles than its `gap_us` | 1 | Two failures in quick succession shared one allowance. Each lost one cycle, as promised. |

A wrong guess: that such a sink never gets its duty again, since no grant passes it. The ledger's index by link does list it.

## What is open

| Seed | What happens |
|---|---|
| A 615 at 0127866 | An edit that ends a chain's protection drops the fallback that is carrying it, and costs three cycles. See `keep_fallbacks`. |
| A 858 and 1087 at 0127866, B 6163 at 9c4d65e | A join loses an input that it can spare, but no end is lost: the source still feeds another sink or stage. `without` cannot say that, so the graph stays on the failed part and its status is silent. No missed cycle was seen. |
| A 1236 at 0127866 | A torn graph on a closed edge node keeps its grant, since even the pruned one may not go there. The other sink runs on. The check of two seconds does not allow for it. |
| B 5428 at 9c4d65e | A torn graph is neither pruned nor rerouted in two seconds, and one sink gets nothing. Not traced to its cause. |
| B 5867 at 9c4d65e | One cycle as `no_grant` on a line that is retired without draining during a hand-over. Not traced to its cause. |
| A 706 and 1381 at 0127866 | A `readmit` chain stays revoked beside room, and a graph with a standby is not protected again on an empty plant. Not traced to their causes. |

Seeds are on 5 controllers if they are odd, and else on 3.
