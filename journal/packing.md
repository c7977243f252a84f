# Prices and packing

Chains come one at a time and are never moved, so each choice has to leave the most for chains unknown. Counts below are
chains admitted before the 30th refusal, on the reference workloads and on `bench/planner/families.py`. Changes of about
10 are noise: any weight moves them that much.

## Two wishes that conflict

Tight chains need room near their source until the very end, which asks for an even load. Jobs need whole gaps, which asks
for nodes filled to the brim one by one. A price for each node would give the first and ruin the second. So compute is
priced by district, a few dozen neighbours with the same labels, and within a district the job takes the best gap. The
value of a gap is learned: it is wasted as often as a booked job is longer than it.

The price is u³ / (1.05 - u) for a load of u, in units of one typical chain's demand. A power keeps the ratio of two prices
while the whole plant fills, so a bottleneck is spared from the first chain on, without being told. The divisor hardly
matters: 1.01 and 1.2 gave 4,528 and 4,525 against 4,527.

This first version (2a76ef0) already reached 97.1% of the fluid limit on compute and 100% on links. All that follows was
found on other plants.

| Fault | Change | Before | After |
|---|---|---|---|
| Jobs of 2 to 100 ms periods on one node leave gaps that no short period can use. | A node keeps the period of its first job; others pay 2 to 4 lengths extra. | 2,762 | 3,333 |
| Every node had a middling gap at the end, and long jobs were refused first. | Starting on an empty node costs 0.3 lengths extra. | 4,505 | 4,532 |
| With more jitter (p99 of 3.5 ms), loose chains had taken a quarter of the busiest area before its price rose. | The load of chains that needed a ladder counts twice in the price, and the way to a node pays less for detours. | 2,248 | 3,248 |
| Streams went round by idle links, which later streams needed for their shortest ways. | Each hop pays six times the price of the average booked byte. | 5,430 in all | 5,477 |
| Frames took whole slots of busy links. | A frame with slack is spread to an eighth of each slot. | 5,477 | 5,489 |
| Tiny messages went to the emptiest link, and left every link a few bytes short of a whole frame. | Messages under 1% of a typical frame take the first link with room. | 5,489 | 5,506 |

The last gain owes much to that workload, whose frames divide a link's capacity exactly. We kept it because first fit for
crumbs is harmless elsewhere. The second lowers the count at the very end of an overload, 4,609 to 4,570, since long jobs
are admitted in place of more short ones. We took the later first refusal.

## Wrong guesses

- We expected the steelworks' busiest cell uplinks, near 90% full, to cause the first refusals. They did not: the
  first refusals came when no node in the plant had a long enough gap.
- We expected spreading frames to be what mixed periods needed, since the first refusals there named links. It gains
  about 20 chains; the other 550 came from keeping periods apart.
- Counting tight chains three or four times gained on some jittery plants and lost on others, and sent ever more chains
  across the backbone. Twice is the mildest weight that had most of the gain.

## The best gap in more of the plant

Wear was the weak spot: held at 96% of its compute, the steelworks refused 2.1% of the puts. We had taken that for the price
of never moving a chain. Half of it was short sight. The search compared the gaps of 160 nodes, which is two areas at most
since each node hangs on two switches, and an exact fit is rare. Figures are the share of the fluid limit at the 30th refusal
(4 to 6 seeds), and puts refused of 64,450 under wear (2 seeds).

| Change | Fill | Refused |
|---|---|---|
| Before | 97.59% | 1,344 |
| Compare 600 nodes | 97.61% | 1,125 |
| Compare every node | 97.69% | 703 |
| Instead: each district lists its gap lengths, and is ranked by the best fit that it offers (kept) | 97.70% | 922 |
| And a gap is wasted if *two* jobs in a row are too long for it (kept) | 97.85% | 638 |
| With three in a row; with five | 97.88%; 97.95% | 633; 947 |
| And each gap costs 0.3 of a job's length for being there (kept) | 98.16% | 501 |
| With 0.2; with 0.4 and a lower fee for an empty node | 98.04%; 98.36% | 481; 544 |

The list of lengths costs no time in all: it is a true lower bound, so the search opens fewer bays than before. The old
weight made a gap of 40 slots look nearly as bad as one of 15, though a middling gap is soon taken. A lower fee for
starting on an empty node gains up to 0.3% on one period and loses 1% on mixed ones, so it stayed. Job lengths are now learned
for each period apart, which won back about 20 of the 40 chains that the new weights had cost `mixed-periods`. On
`mixed-periods-fine` they still cost about 25 of 3,430.

The same idea failed on links. Among parallel links that are nearly full, we preferred the fuller one, to keep one with
room for a large frame. Over 60 seeds the backbone's fill fell from 98.1% to 98.07, 97.2 and 97.0% as that began at 3, 5 and 8
typical messages from the brim. We did not find out why.

## Wear

These figures are from before the changes above.

After 100,000 changes at 85% load, a plant takes chains up to 94.7% of its compute, against 97.5% when fresh. The steelworks
held at 4,300 chains (93% of its compute) through 30,000 rounds of a retirement, an add and a move refused 0.14% of the puts;
at 4,450 it refused 2.1%. Only moving running chains would close the holes, and we do not.

Without independent jitter no chain has a ladder, so tight chains are not recognised. On the steelworks with over a third of its
chains unable to leave their area, that still filled 97.1%.
