# N348: a restore puts a chain back on an unreachable node that has dropped its grant

**Found by** an independent tester that is a model. Release 0.3.0 has it too. It is open.

**How it shows.** The chain has left a node since the backup, and that node's agent cannot reach the controllers. After the restore the chain says `running` there, and delivers nothing until that agent is back.

**Cause.** The ledger trusts an unreachable node to go on with its active grants. After a restore it cannot know that the node has them.

**No fix was tried.** Taking such a grant for lost would stop, or revoke, the chains that the node does still run. Moving them as in a drain would be right. But a grant's grade would then
depend on whether its node has registered since the restore, and each of the ledger's indexes would have to follow that.

**Test.** In `tests/known/test_open_tools.py`, expected to fail.
