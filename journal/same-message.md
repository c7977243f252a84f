# Slots are shared by message

Two grants of one chain could name one slot and were booked as one, whatever they carried there. In 5 of 2,985 fully protected chains of
several stages, the second copy ran one stage in the slots of the first copy's next, and a move to another camera put two frames in one slot.
An independent checker found it; ours had the same rule as the ledger.

## Old logs

The booking rule decides whether a log entry is admitted, so old entries need the old rule.

| Option | |
|---|---|
| Label new grants' hops, and let unlabelled ones share with anything | No switch is needed, but the sum for a mixed chain is no longer a sum of what each grant adds. A controller of the last release would drop the labels. |
| **Book the whole ledger again when the feature version rises** | One flag. From then on the table is the truth, even where that is past the capacity. |

A snapshot that is overbooked by the new rule opens if the old rule admits it. A second copy or fallback that overlaps where there is no room
for both is marked as outdated, and is replaced like one on a drained part. Where there is room for both, nothing needs to change.

A real upgrade of 500 protected pipelines on a ring showed a case that the first version missed: two fallbacks of one chain that the same
link starts can overlap each other, with no grant involved.

One trap: the planner is deterministic, so it would find the same overlapping copy again. That shares every slot with the one that it replaces,
adds nothing, and fits. So a grant that shares slots is now checked on all of its slots, and not only on those that it adds.

## The planner

A search for a second copy is still lent the chain's slots for any message, because a row for each message and resource would slow every
search. The grant is then booked by the true rule, and if it does not fit, the search runs again without the slots that it misused.

## Three refusals that were wrong

- **`no_room` on an empty plant.** For one path, the diagnosis asks an empty view of the plant. That view cannot see a chain's grants get in
  each other's way. Such a refusal is now checked by a second planner that has booked nothing.
- **`no_room` with a free slot's worth of bytes.** The third of four messages had been spread over two slots. The fourth fitted in the rest only
  if the slot with room for its short last frame came last, and the search looked at one period from the release. It now also starts after such a slot.
- **`capacity` promised 18, and 17 came.** The first job on an empty node lay where the hash of its chain's id said. One spare can stand in for three
  full nodes only if their jobs lie alike, so the count depended on the ids. Protected jobs now start at slot 0. On the steelworks, with every
  chain protected, that gave 4,437 chains against 4,444.
