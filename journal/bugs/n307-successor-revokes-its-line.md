# N307: a line was revoked for its own timed successor

**Found by** an independent tester that is a model, in the retest of [N255](n255-timed-change-loses-its-room.md), whose fix caused it. It was never released.

**How it showed.** A node died under a running line and under the reservation of its successor, which was due in an hour. The line was repaired, and then revoked so that the successor could reserve that room.

**Cause.** The successor had the tighter deadline, and nothing asked whether the line would have left by the instant.

**Fix.** A timed change takes no repair of its own priority, and none of a chain whose own timed change comes no later. It gets that room when it is freed.

**Tests.** `LostReservation.ButNotThatOfItsOwn` and `NorThatOfAChainWhichItsChangeoverRetires`.

**Cost.** Such a successor starts once the line has drained and its own programs have loaded.
