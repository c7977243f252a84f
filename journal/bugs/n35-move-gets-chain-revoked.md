# N35: a move that had not run got its chain revoked

**Found by** an independent tester that is a model.

**How it showed.** A chain was moved to a model that only its present node could run. The node died during the load, and the chain was
revoked beside three idle nodes.

**Cause.** A move was taken back only if the old grant itself still worked.

**Fix.** It can always go back to its `earlier` spec ([N34](n34-old-spec-not-repaired.md)), which is repaired like any other. A move
also no longer takes the room of the grant that has the frames.

**Tests.** `WaitingMove.ItIsTakenBackThoughTheOldPathDiedWithIt`.

**Cost and limits.** A move whose only other place is its chain's old room is now refused with `no_result`, where it used to be made with a
gap.
