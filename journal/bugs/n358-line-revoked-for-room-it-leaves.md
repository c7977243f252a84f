# N358: a line was revoked for room that it was going to leave

**Found by** an independent tester that is a model, in the retest of [N326](n326-n329-n337-timed-change-and-room.md)'s fix, which caused it. It was never released.

**How it showed.** A node died under a line and under a timed chain of a higher priority. The line's own timed put had a smaller model, or moved one of two stages away. Its repair was taken back all the same.

**Cause.** A timed put counted as staying if it had no working place yet, or kept any one node.

**Fix.** It counts as staying only if each stage needs as much of the same nodes, and it has no place elsewhere. In doubt the line that runs keeps the room, as before N326.

**Test.** `LostReservation.NotThatOfOneWhoseNextModelIsSmaller`.
