# N235: a full plant's own list no longer fitted if it had standbys

**Found by** an independent tester that is a model. The fix of [N215](n215-copied-standby.md) caused it, and it was never released.

**How it showed.** On a ring of four switches, a plant's saved list brought back 16 of 17 chains, and an undo none.

**Cause.** That fix dropped every copy whose two grants share a part with a way around. On a ring they always do, since the ways cannot all be taken at once. The wrong guess was that such plants are rare.

**Fix.** A copy is dropped only for a chain that is live, and only if a pair that is wholly apart exists on the empty plant.

**Test.** `Copies.OfAPairThatNoPlanWouldPartAreKeptAndLackNothing`.

**Cost.** Grants that are supplied for a new chain are kept though they share such a part, as in 0.3.0.
