# N2032: no undo file worked for a chain that gets the built-in copy

**Found by** an independent tester, which is a model. It came with the copy of [N1331](n1331-both-copies-on-one-machine.md).

**How it showed.** Each such undo was refused as stale.

**Cause.** The file expects the spec that was sent, and the ledger has that spec with one more stage.

**Fix.** `apply` takes a stored spec that only adds the copy for the one that the file expects. Since [N2037](n2037-sent-spec-lacks-the-copy.md), all comparisons do.

**A wrong guess.** I first mended the controller's comparison, but the command compares before it sends anything.

**Test.** `test_state.test_n2032_*`.
