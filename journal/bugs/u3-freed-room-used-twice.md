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

**Tests.** `PacedAfterARestore` in the same file.

**Cost.** One agent that runs but reaches no controller after a restore holds up all new attached specs on passive switches.

## The backup's own grants, and their repairs

**It showed** when a chain was retired after the backup, and another took its room. The restore brought the first back while the second one's camera heard no controller, and both marked their frames.

**Cause.** Only new specs waited, since a chain must be able to leave the very node that is not heard.

**Fix.** One rule, in `ledger/lost_grants.h`: until those agents are heard, every attached grant across the passive switches that they can reach awaits its room. That takes away the mark, and need not stop the frames.
A grant that is active runs unmarked, and so does the repair of a displaced chain. Only the moves of running chains [do not wait](n2124-no-move-after-a-restore.md). An agent that has marked a grant's frames all along keeps doing so, since the lost history had booked that grant too.
So an ordinary restore beside a running plant changes nothing for its chains.

**Tests.** `PacedAfterARestore.TheBackupsOwnChainWaitsToo`, which was marked, and the three after it.

**Cost.** While one agent runs and reaches no controller after a restore, repaired chains on passive switches have no priority. Each such chain gets one more revision when the wait ends.
An agent of 0.5.0 stops marking for that time.

## What is left

| Case | Why |
|---|---|
| Two agents have both failed, and still hear each other. | No rule can end it. To the controllers they look like two dead agents, whose room must be given away. To themselves it looks as if all controllers and their other neighbours had died, and then their chain must keep its marks. |
| An agent first ran after the backup, and hears no controller after the restore. | The backup has no trace of it. If its node is in the backup's plant, it looks like a machine that was never installed, for which nothing may wait. It stops marking 0.75 s after its receiver has got a table without its way. `EvenForAnAgentThatIsNewerThanTheBackup` is marked as expected to fail. |
| After a restore, a running chain is drained, moved or given a fallback. | Making those wait was tried, and [stopped chains](n2124-no-move-after-a-restore.md). `LostGrants.TheMoveOfARunningChainIsNotMarkedBesideThem` is marked. |
| After a restore, one agent comes back with a grant that the lost history had taken from it as failed, while another is still not heard. | It takes the grant for one that it has run all along. Nothing was tried. |
