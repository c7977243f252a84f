# N530: a low priority left a sick model first, and kept the only room

**Found by** an independent tester that is a model, on 0.4.0.

**How it shows.** Two chains use one copy of a model, which begins to fail every frame. Another node has room for one. Priority 0 has a period of 50 ms and moves there. Priority 9 has one of 1 s, and gets no results.

**Cause.** A chain is doubted by its own frames, so the quicker one leaves after 0.4 s. Its move is no repair of an outage, and is not flagged for [the final solve](../final-solve.md).

| Option | Verdict |
|---|---|
| Flag the move, and take it back | The slow chain is doubted only after the quick one's two seconds are over. Not built. |
| Doubt all chains on the copy at once | One bad camera would then move healthy neighbours. Not built. |
| Let the quick chain wait for the slow one's frames | It would wait even where there is room for both. Not built. |
| **Plan the higher priorities first, and keep their room without moving them** | Chosen. It stores nothing, and lies in the leader alone (`repair/untried.h`). |

The room is kept until each of them would have been doubted by its own frames: three periods, a deadline and 0.3 s. One period would do if the copy fails on all chains, but not if a third does well there.

**Cost.** If there is room for only one, and the higher priority turns out to be well, the lower one has waited that long for nothing. Nothing can know that before the higher one has had a frame.

**Tests.** `SickCopy` in `repair_test`.

**Still open (W16).** That wait passes 2 s if the higher priority has a long period or deadline. To end it at 2 s would give the room to the lower priority again, which is this bug. Both promises cannot hold before the higher one's frames have shown anything.
`SickCopy.ItGetsItInTwoSecondsThoughTheHigherOnesResultsTakeLong` is marked as expected to fail.
