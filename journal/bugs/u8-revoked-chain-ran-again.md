# U8: a revoked chain ran again with no put

**Found by.** The checker of histories, on real processes.

**How it showed.** A chain's node failed while its changeover loaded a model. The chain said `revoked`, and ran again at the switch. A client that takes `revoked` as final was misled.

**Cause.** The ledger revoked the old version to keep the two seconds, and left the new one in its change.

**Fix.** The change is aborted first. The chain then has one more try, also in the room of the new specs, and is revoked for good. It leaves a change that cannot be aborted.
If its switch comes within the two seconds, it stays `displaced` until then. A new spec with `readmit` has asked to come back, so it stays in its change as before.

**Options.** Letting only that chain leave would commit half of an atomic changeover. Keeping it `displaced` until the others have loaded would break the two seconds.

**Test.** `OldPlace.U8…`. Three of the four failed without the fix, and the fourth keeps the case of `readmit`.

**Cost.** One chain that has no other place now aborts a changeover that would have brought it back. The operator applies the file again. A timed change is still made, so its chains come back at its time, as `next` says.
