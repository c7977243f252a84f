# U3: freed room on passive switches was reused while something still sent

Two of its three cases are mended.

**Found by** reading [the design](../pacing.md#freed-room). Scripts then showed both.

## A hosted camera

**It showed** when one camera's chain gave way to another's on a full cable. The new camera had its first turn 143 ms after the old one's last, when a source program may only just have noticed that its turns are over. At a period of 0.8 s it was 0.36 s, even after a drain.

**Cause.** The ledger remembered only freed segments between two agents.

**Fix.** It remembers stretches too. The host confirms for its camera, and the room is then kept for two periods and 0.2 s. That time also begins when the host has failed. A booked stretch of the same camera stands for its freed one, since a camera has one stream.
Without that, each camera that changes its host would count twice, and repairs would lose their marks.

**Tests.** `PacedCameras` in `tests/simulation/pacing_test.cpp`.

**Cost.** A chain that needs another camera's room starts that much later, and a repair that needs it sends unmarked meanwhile. `FreedRoom` has two new fields, which are used from feature version 5 on.

## A restored backup

**It showed** when two agents heard no controller across a restore. They went on with a grant that the backup lacked, and a new chain marked its frames beside it.

**Cause.** The restored ledger took all room that it had not booked for free.

**Fix.** A new spec's grant awaits its room until every agent on a passive switch has registered again, or is silent to its neighbours. The ledger had that list already, so nothing new is stored.

**Not chosen.** Repairs and drains could wait too. But a chain must be able to leave the very node that is not heard.

**Tests.** `PacedAfterARestore` in the same file.

**Cost.** One agent that runs but reaches no controller after a restore holds up all new attached specs on passive switches.

## What is left

- After a restore, the backup's own grants and their repairs do not wait, nor does anything wait for an agent that first ran after the backup. `TheBackupsOwnChainWaitsToo` is marked as expected to fail.
- Two agents that have both failed, and still hear each other, go on marking. Waiting for them would keep the room of any two dead agents for ever. Making them stop would unmark every chain whose agent misses one neighbour while no controller works.
