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
