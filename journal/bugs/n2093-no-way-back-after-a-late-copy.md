# N2093: a chain of 0.5.0 could not go back once the leader had added its copy

**Found by** an independent tester, which is a model. It was a regression from the late copies of [N1331](n1331-both-copies-on-one-machine.md).

**How it showed.** A chain whose deadline had no time for a copy got a longer one, and then its copy. Its undo file was refused for good, as in [N1933](n1933-undo-of-a-pinned-state.md).

**Cause.** The first copy ended the chain's exception.

**Fix.** The exception lasts until the chain is retired. A put of a chain that has a copy still gets one, and loses it only if the planner finds the spec impossible with it. A lack of room does not do that.

**Test.** `PinnedTrackerOfAnOlderRelease.N2093*`.

**Cost.** Such a put leaves the state on one machine again, so it now needs `interrupt` ([N2322](n2322-put-takes-a-copy-away.md)).
