# N1525, N1535, N1536: a change of the plant broke what a cancel brings back

An independent tester, which is a model, found it.

**How it showed.** The plant changed while a changeover was open. After a cancel, one chain had a fallback that missed every cycle and said that it was protected (N1525). An edited chain (N1535) and a retired one (N1536) stayed `displaced`.

**Cause.** The check read only `Chain::grants`, each with its own spec. It saw neither `OldRoom` nor `Candidate::previous`. An old room's fallbacks came back with no proof.

**Fix.** `claims_of` lists all of those, and the check and the audit read that list. The check also plays each open change's abort in the new plant, since an old grant must fit beside the other chains. A fallback that 0.5.0 has left without a proof does not come back.

**Test.** `OldRoomAndPlant.*` and `PlantCheck.N1535*`. `KeptRoom.ItEndsIfThePlantCouldNoLongerRunThatGrant` demanded the bug, and now demands the refusal.

**What went wrong on the way.** The first tests kept no old room at all, since a ledger without agents never does. The audit cannot demand a proof for the spec before an edit: a repair may rightly take a place that suits only the new one.

**Cost.** More changes of the plant are refused while a change is open. The refusal names that change.
