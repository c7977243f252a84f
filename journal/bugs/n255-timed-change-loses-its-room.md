# N255: a lower priority took the room that a timed change needed

**Found by** an independent tester that is a model, also in 0.3.0.

**How it showed.** The node that a timed put of priority 9 had reserved died. A new put or a repair of priority 0 took the only other room, and priority 9 was revoked at its switch.

**Cause.** A reserved path counted as a wish that no frames depend on. It held up no request, and had no right to a provisional repair. But the switch stops the old spec all the same.

**Fix.** While its path is `suspect` or `down`, a timed change holds up the requests that compete with it. Once the verdict is final it may take a provisional repair, of a priority below its timed spec's.
It is still not moved for a mere suspicion, since a false alarm would then load its programs again.

**Tests.** The first five of `LostReservation` in `repair_test`.

**Cost.** A chain that runs can be revoked for a timed change of a higher priority that the same failure hit, however far off its instant is. Requests near it wait for up to 0.9 s.
