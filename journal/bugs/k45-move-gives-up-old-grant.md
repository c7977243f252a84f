# K45: a move whose new path failed could give up its healthy old grant

**Found by** the simulation, in a move to another camera.

**Cause.** A displaced chain's last resort was all of its own room, and a move that lost its path counted as displaced.

**Fix.** That of [N35](n35-move-gets-chain-revoked.md): no need of a move may take a grant of the spec that has the frames.

**Test.** `WaitingMove.OneThatLosesItsPathDoesNotTakeTheRoomOfTheSpecThatHasTheFrames`. It keeps its camera, which the rule does not look at. It was written after the fix,
and has not been run without it.
