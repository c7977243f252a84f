# N2124: after a restore, a running chain could not leave a failing model

**Found by** an independent tester, which is a model. It came in with the second fix of [U3](u3-freed-room-used-twice.md), and was in no release.

**How it showed.** One unused server had no management network across a restore. A model then failed every frame, or a camera's or PLC's program ended on its host. The chain's new grant stayed `installing` for as long as that server was not heard.

**Cause.** Every new grant awaited its room, and an agent starts such a grant only for a displaced chain. These chains are not displaced.

**Fix.** The moves of a chain that has run no longer wait for lost grants, as before that fix. A displaced chain's repair and the backup's own grants still run unmarked.

**Tests.** `PacedAfterARestore.N2124*`, of which `AChainLeavesAModelThatFails` failed before. The tester's script passes in its three forms.

**Cost.** Such a move can overlap a lost grant, which is a rest of U3. Letting it start unmarked would end that, and takes a new field in the agents' messages.
