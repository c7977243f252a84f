# N1508: the proof let a keeper's jitter pass before its state left

An independent tester, which is a model, found it.

**How it showed.** A chain with state had a deadline of two periods. Its sink's jitter was raised until the loop needed 30 of its 20 ms, and the plant was taken.

**Cause.** Every path began at the release, but a keeper sends at the deadline of the frame before. The planner allowed for that. An edit and a change of the plant rely on the proof alone.

**Fix.** The proof, `explain` and the simulator begin that path at `delay_of`. [What 0.5.0 has stored](../plant-check.md#what-050-has-stored) is proven again when the upgrade ends.

**Test.** `StateLoop.N1508*` and `UnsoundLedger.N1508*`.

**Cost.** A later deadline of such a chain now usually needs a new grant. A stored chain that fails the proof has a gap at the upgrade, or is revoked.
