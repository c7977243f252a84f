# N1042: a machine that comes back brings an old state

Mended. Found by [a check from outside](../checking-real-frames.md).

**Symptom.** A spare machine had served the sink for a while. When the first came back, the count jumped to where that one had stopped, with no `state_reset`.

**Cause.** Nothing told a keeper that the chain had run without it.

**Fix.** The ledger notes the newest grant that has brought a result. A keeper that has never had that grant forgets its states. This does not see two swaps that are both so quick that the chain keeps its grant, and may not after a restore, which uses grants' ids again.

**Test.** `test_a_machine_that_comes_back_after_a_spare_does_not_bring_its_old_state`.
