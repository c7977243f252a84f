# Planning a changeover as a whole

**Problem.** What fitted depended on the order in the file. The same 14 chains of a mill gave 12 in id order, a plant's own export
was refused on the empty plant, and two chains of priority 0 shut out one of priority 9 in the same file.

**Choice.** The planner stays a placer of one chain, and `admission/together` searches over orders. Any order is admissible, because
the score is lexicographic by priority. The search is bounded by a count of plans, so it reads no clock.

| Tried | Result |
|---|---|
| One put at a time, in the file's order | TSNBench, large frames: 120 of 160 sets whole. The mill: 12 of 14. |
| Always by priority, hardest first, left-overs to the front | The mill: 13 of 14. With three more cameras 13 of 17, where the plain order gives 17. |
| Also orders that ignore priority, and left-overs half way to the front | 153 of 160, the slowest in 0.5 s of CPU. The mill: 14 of 14 and 17 of 17. |

The wrong guess was that priority should shape every order. When all can fit it decides nothing, and it forbids the one order that
works: a large chain of low priority has to go before the small important ones. The two changes in the last row were made together.

When too much is asked for, hardest first admits the fewest chains. So the file's own order is always tried too, and a changeover
never admits less than it would without the search.

**An export fits by construction.** No search can promise that, so the file's grants are proven again and booked first. A standby
is checked only for its phase and for other edge nodes, which is all that a running plant keeps after its topology has changed.
Protected chains are planned afresh, since a status does not say which parts have no way around, and a client's word on that would
weaken the promise.

**A changeover that is not atomic** keeps its one decision and one key for each step. It is drafted in a dry run, and each put then
carries its grants. A new command with partial results would have needed its own rules for retries.

**Refusals.** Naming the holders needs a view of all chains, and an honest "make_room would help" needs the search. A queue for that
would slow every refusal in a flood, and an index by resource would cost every booking. So a refusal is planned a second time with a
view, out of a budget that shrinks with the size of the ledger.

## Never worse than one by one

**Problem.** Large changeovers did worse than their own file's order. Three orders used up the 6,000 plans before the order by period had its turn, which admitted 1 of 471
chains that all fit. And the score paid any price for a higher priority: on `rings` 1 it took 4 more chains of priority 7 for 491 of lower ones.

| Option | `rings` 1 |
|---|---|
| 0.4.0 | 794 |
| By priority, with [levelled messages](mixed-periods.md) | 1,187 |
| One by one, levelled | 1,256 |
| The order with the most chains, whatever their priority | 1,283 |
| That order, and then each that is left over is planned as if no lower priority were there; those that it displaces are planned again | 1,273 |
| The same, but with only the slowest quarter of the lower ones out of the way at first, and then half (kept) | 1,274 |

The last step gained 5 and 4 on seeds 2 and 3. The most chains alone would let two of priority 0 shut out one of priority 9 again.

Taking room from lower priorities is not enough for the old promise, since two chains of one priority can be in each other's way. So where another order placed more of a
priority, its grants are copied, and what they displace is planned again. Copied grants never displace each other, so that ends.

**The count can still fall below that of one by one, where priority asks for it.** With half as much again as `rings` 1 is built for, one by one holds 1,794 and together 1,670.
Together holds about 40 more of priorities 6 to 9. Most are large pictures, and each is in the way of about four small streams. The order that it started from held 1,866.

| Tried against that | Result |
|---|---|
| Starting from the file's order, which has more of the large chains already | 1,656 and 1,679 on two plants, against 1,668 and 1,739 |
| Taking the lower priorities out of the way in sixteenths | 2,761 on two plants, against 2,779 |
| The same, and copying no grants from another order | 2,830, but then a chain of a high priority can be refused though an order holds it |

## The rules in 0.7.0

A changeover is a search for an order in which all puts fit:

1. Grants that the file carries come first. They are used if they prove the spec and fit.
2. Then puts go by priority, and the hardest first: those bound to certain nodes, with short periods, fixed phases or large jobs.
3. If a few of at least 32 are left over, they and the holders of what they lack get these same steps by themselves. If all the others then fit around them, the search ends.
4. Otherwise these orders are always tried: the hardest first whatever their priority, the file's order with and without priority,
   and, unless the changeover is atomic, the smallest first.
5. Each put that is still left over goes half way to the front, again and again, until 6,000 plans have been made.
6. If batches are in the way, the search is repeated with lists of times that are one shorter each time, until 40,000 plans have been made.

With 1,000 puts or more and no carried grants, [each zone's puts take these steps apart](loads.md#zones-on-threads).
The order that places the most chains stands. Then each put that is left over, from the highest priority down, puts out the lower priorities
that are in its way, and those are planned again (`admission/precedence`). By priority, the result is at least as good as any order that was tried.
A changeover that is not atomic is drafted in this way, and
each put is then decided by itself.

Making room first plans anew the chains whose allowances are in the way. It moves only chains that run on healthy parts and are not moving already. A moved chain may in turn need another's place, in up to
6 waves. `rebalance` makes up to 8 rounds of moves. It moves a chain if the new node is still idler by a fifth of its lanes afterwards, or if the
move joins two gaps without making a busier node busier. No chain moves onto a node with a label that others need, unless its own node has it too.
