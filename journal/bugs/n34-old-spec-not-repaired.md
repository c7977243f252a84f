# N34: the spec that ran was not repaired while a move waited

**Found by** an independent tester that is a model.

**How it showed.** A move waited for a sink's program or a long load. The old spec's node died, and nothing flowed again. The chain said
`admitted`.

**Cause.** A chain's state and need came from the newest spec's grants alone. A failed grant of the old spec was just dropped.

**Fix.** A chain keeps its `earlier` spec until the new one has taken over. That spec's grants decide the state, and are repaired first,
while the move goes on waiting. As a last resort the move gives up its room. If the old spec has no place at all, the chain is `displaced`
until the new one runs, or is revoked if that lacks a program at an end.

**Tests.** `WaitingMove.TheSpecThatHasTheFramesIsRepairedAndTheMoveGoesOn` and its neighbours.

**Cost and limits.** Taking the move back at each failure was simpler, but would have thrown away a confirmed put and its load. A first
draft called a chain `admitted` while its new spec held no grant, which the referee forbids. A status has one more stored field. The rule
waits for feature version 3.
