# K3: overbooking lasted through an upgrade from 0.2.0

**Found by** the runs of real faults, and by reading.

**How it showed.** Release 0.2.0 can book two messages of one chain as one. Such a ledger failed `verify` until the last agent was upgraded.

**Cause.** The ledger must keep 0.2.0's rules until then, and the repair of those grants was one of the new rules.

**Fix.** The old rules allow a move. So a leader of this release finds such chains in the background, and moves them to sound grants (`admission/untangling`).

**Test.** `Overlap.NeitherWaitsForTheEndOfTheUpgrade`. It has not run on a real cluster of 0.2.0.

**Left.** Nothing can stop a controller of 0.2.0 from admitting such grants, or make one that leads move them. A chain with no room for a move
waits for the upgrade's end, as before.

**Cost.** Until then the leader books the whole ledger once more after changes, on a background thread and for at most a tenth of its time.
