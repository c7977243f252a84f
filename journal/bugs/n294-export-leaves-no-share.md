# N294: `export` gave a chain 89% of a port of which half was reservable

**Found by** an independent tester that is a model.

**Cause.** Slots that a hop holds whole became one window, since a frame may lie across them. With `reservable` below 1, "whole" is only a part of each slot.

**Fix.** Such a series gets a window in each slot. A frame that would lie across two goes into the second, so all windows but the first are one frame longer than the budget.

**Test.** `test_export.test_slots_that_are_held_whole_leave_others_the_share_that_is_not_reservable`.

**Wrong guess.** Windows that hold exactly the frames that end in each slot would keep to the share. But jitter decides in which slot a message begins, and so where its
frames end. Its last, short frame could then miss the slot that the proof counts on.

**What is left.** The gates can take up to one frame in each slot from the share of others, though the chain's bytes do not. If that share is less than a frame, the window stays unbroken.
`export` says on how many ports that is so, and the same test checks it. `export` alone cannot mend that. With a share of 1,875 bytes a slot, the proof counts on five slots for six full frames, and a gate that keeps to
the share passes one in each. The planner would have to book only whole frames on such links, which changes what fits. That was not tried.

The same tester read that `decisions_total` had no series for `no_result` or `not_upgraded`. It now has those, and `undone` ([N353](n353-failed-trial-counts-as-accepted.md)).

**A second try, on paper.** A slot's share could be split between its start and its end, so that a frame really lies across the boundary. That keeps to the share, but where it is split depends on the slot in which the message begins.
So it mends only hops that allow for no jitter, and was not built. No gates can mend the rest while the contract lets a frame lie across such slots.
