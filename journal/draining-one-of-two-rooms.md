# Draining one of two rooms

**The problem.** A drain keeps each chain's protection. A chain that must survive the loss of a room has its grant in one of two and its fallback in the other, so it blocked the service of both. Its owner had to edit every such spec twice, or switch the room off and take the gap.

**The decision.** `drain --give-up-protection` gives the parts a fourth mode, which lasts until `uncordon`. The rest is what a chain does to leave a degraded link:

1. Its standby, second copy or fallbacks on those parts drain.
2. If its grant is there, it looks for a protected place, and then for any.
3. If there is none, its fallback's slots become its grant. On a full plant the reserve is the only room there is.

After `uncordon` it lacks protection like a chain after a failure, and gets it back by the same code. A stuck drain is rehearsed once more with the flag, so it names the flag only for chains that it would free.

| Option | Against |
|---|---|
| Let the command edit the specs and put them back | It must keep running, and an `apply` meanwhile would undo it. |
| Give protection up whenever a drain is stuck | A drain would then weaken promise 7 unasked. |
| A field beside the part's mode | Five places copy a mode, and each would have had to learn of it. |
| Drop all fallbacks, and search | A search is not sure to pack a full room again, and a chain that is stuck for another reason would lose its protection for nothing. |

**Tests.** `tests/simulation/room_drain_test.cpp` loses no real frame, on both kinds of switch. `test_zones.Live` drains each of two rooms that hold all the 20 chains they can. Three in ten drains of the simulation's `--haste` scene have the flag.

**Cost.** With the flag, a spare leaves at once even if a third room could have taken it first. So try a plain drain before.
