# N257: a timed chain was revoked beside the room that its changeover freed

**Found by** an independent tester that is a model, also in 0.3.0.

**How it showed.** A timed changeover retired one chain and added another, whose reserved node had died. The new one was revoked 20 ms after the switch, and the old one's node was idle from 60 ms on.

**Cause.** The last try came at the instant, while the retired chain was still draining.

**Fix.** For 1.5 s after its instant, such a chain is planned again for as long as any grant is about to be freed. `what-if` lets the grants drain first too.

**Test.** `LostReservation.GetsTheRoomThatItsChangeoverFrees`.

**Cost.** On a busy plant a timed chain with no place is revoked up to 1.5 s after its instant.
