# N221: a graph's move took over without a sink that the old spec served

**Found by** two independent testers that are models: one with a cut of the management network, and one with a dead node, as a second case of N216.

**How it showed.** The move lost its path while it loaded, was planned again without one sink, and ended the old grant. That sink got nothing, though its old path was healthy.

**Cause.** Any chain without a path could leave out any end. For a move, the choice is not that or nothing.

**Fix.** A move may leave out only the ends that the earlier spec does not serve. Otherwise it waits for a place in doubt, or is taken back.

**Test.** `GraphTest.AMoveThatLosesItsWayToASinkIsTakenBackWhileTheOldSpecServesThat`.
