# N247: an undo did not bring back the spec that ran behind a waiting put

**Found by** an independent tester that is a model. A line gave results under one spec, while a put waited for a new camera's program. An atomic changeover retired the line, and was undone.
The line came back with only the waiting spec, and gave no results. If the changeover had given it another model, that one kept the frames.

**Cause.** Such a chain has two specs, and the record kept one. [N243](n243-undo-drops-a-confirmed-spec.md)'s fix had only changed which.

**Fix.** The record keeps both. The undo puts the one that had the frames, and the record stays in the ledger until the other has followed as a request of its own. That waits until the first
has the frames, since it would supersede it. If the first has no place for 3 s, the undo goes without it. The chain whose trial failed gets its waiting put back too.

Putting both in one entry was dropped on paper: a model that has taken the frames meanwhile can give them up only by a handover, and a chain has one at a time.

**The retest** by a second such tester found that a timed change to the older spec was lost (N300, in no release). It was set again while the chain had that very spec, and so was no change. It now comes after the waiting put.

**Tests.** `BringBackTheSpecThatRanBehindAWaitingOne` and the three after it, and `KeepATimedChangeToTheSpecThatRanBehindAWaitingOne`, in `tests/agent/changeovers_test.cpp`.

**Cost.** For the length of a trial the status shows the older spec, and `undoing` lasts that long. It lasts longer if the undone model would keep the frames and neither camera sends.
The waiting spec's room is free meanwhile. If it is taken, `history` says that this spec is lost.
