# K66: two clusters that never came to rest

**Found by** the simulation, on 0.3.0. Each mend below was also made in a copy of that release, where its seed then passes.

## Healing moved a chain for ever (seed 40002103)

**Cause.** A chain was hurt while its standby was being replaced, so its home had three grants. Another chain's errand sent it there to make way. The ledger
kept two of the three, so it had not arrived, the rest of the errand was dropped, and the same errand was planned again, four times a second.

**Fix.** A home is offered with its first standby only. That is done in planning, so it also covers homes that are stored already.

**Test.** `FormerPlace.AHomeHasOneStandbyThoughAnotherWasAboutToReplaceIt` in `repair_test`.

**Wrong guess.** I first looked for what the moving chain lacked. It lacked nothing, and only stood in the way.

## A graph's camera never sent a frame (seed 40004593)

**Cause.** Its agent had found the path ready while the grant was in line, and was then cut off for the whole trial. The trial failed for lack of its frames, and with
no old spec the grant stayed as the chain's own. The agent saw no trial before and none after, so it kept repeating its old report, and never began to release.

**Fix.** A source probes anew when its grant goes from the line straight to being the chain's own.

**Test.** `CutOffSource.ReleasesOnceItHearsThatTheTrialIsOverWhichItMissed` in `agent_test`.
