# N348: a restore put a chain back on an unreachable node that had dropped its grant

**Found by** an independent tester that is a model. Release 0.3.0 has it too.

**How it showed.** The chain had left a node since the backup, and that node's agent could not reach the controllers. After the restore the chain said `running` there, and delivered nothing until that agent was back.

**Cause.** The ledger trusts an unreachable node to go on with its active grants. After a restore it cannot know that the node has them.

**Fix.** From feature version 3, a chain leaves a node that is unreachable and whose agent has not registered in this epoch, as it would in a drain. Taking the grant for lost would stop, or revoke,
the chains that the node does still run. The rule reads only the tables, and the grant counts as working either way, so the index of who waits for room does not depend on it.

**Tests.** `tests/repair/restore_test.cpp`, and `UnreachableNodes` in `tests/e2e/test_new_epochs.py`. In the tester's script the chain now loses about a second of frames, until the node is found unreachable.

**Cost.** After a restore or `recover`, chains that such a node does still run move too. In the same script that lost no frame.

**What is left.** A chain that has no other place stays, and says `running` though it may deliver nothing. That includes one whose source or sink belongs to the unreachable agent, and any chain before an upgrade has ended.
`Restored.ItWaitsForRoomAndTakesNobodys` has the first case as an expected failure.

**Ended in 0.5.0.** Such a chain says `admitted`, and names the node as `unconfirmed`, until its agent is heard. The test now demands that.
