# N530 (open): a low priority leaves a sick model first, and keeps the only room

**Found by** an independent tester that is a model, on 0.4.0.

**How it shows.** Two chains use one copy of a model, which begins to fail every frame. Another node has room for one. Priority 0 has a period of 50 ms and moves there. Priority 9 has one of 1 s, and gets no results.

**Cause.** A chain is doubted by its own frames, so the quicker one leaves after 0.4 s. Its move is no repair of an outage, and is not flagged for [the final solve](../final-solve.md).

**No fix was tried.** A flag alone would not do: the slow chain is doubted only after two of its frames, and by then the other's two seconds are over. The quick chain would have to wait for the slow one's next frame,
and one failure would have to count while another chain is doubted on the same copy.

**Test.** `Programs.TheOnlySoundCopyGoesToTheHigherPriority` is expected to fail.
