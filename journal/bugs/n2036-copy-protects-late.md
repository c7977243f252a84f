# N2036: an added copy protected only after about a second

**Found by** an independent tester, which is a model.

**How it showed.** The host lost power 0.3 s after the commit, and the state began anew. The sink was told.

**Cause.** The host stayed a witness until its old grant was freed, and for a margin after that. Having lost its memory, it might have hidden a newer state.

**Fix.** Once the sources have confirmed the end of a spec that gives way, the ledger records the deadline of the host's last frame (`StateWitness::last_due_us`). A return from then on shows all that the host has made.

**What failed.** We first recorded it only while the old grant drained. A tester found a late phase at which that grant is freed by the commit itself.

**Tests.** `PinnedTrackerOfAnOlderRelease.N2036*` cut the power a few milliseconds after the commit.

**Cost.** One more field for a witness, from feature version 5 on.
