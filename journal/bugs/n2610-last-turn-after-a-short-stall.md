# N2610: after a short stall, a camera's former host gave its last turn after the next host's first

**Found by** `simulation --seed 91 --controllers 5 --mix --passive`. The host stalled for 75 ms, across a stint of one cycle.

**Cause.** A host could serve an instance up to 44 ms after its window, so that a short stall costs no frame. The next host knew nothing of that, and began 1 ms after the window.
So any stall longer than a period, at a handover, gave the camera two turns in the wrong order.

**Mend.** With each of its last turns, a camera's host asks the next one to wait, by the pact's backlog. It takes that back with the very last. Only a host that has asked has the 44 ms.
So a short stall delays the next host's first turn, and a stall across a whole stint costs that stint's frames. If the former host dies in those last cycles, the next one begins up to 44 ms later.

Without any grace, each stall of over 1 ms at a drain could cost a frame. A sink's grace is as it was.

**Test.** `StallAtAHandover.N2610TheCameraHasEachTurnInOrder`, which fails at three of its six instants without the mend.
