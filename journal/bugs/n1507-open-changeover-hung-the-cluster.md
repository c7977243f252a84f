# N1507: puts beside a large open changeover hung the cluster

**Found by.** An independent tester, which is a model.

**How it showed.** A changeover had taken the room of 500 chains, and 1,000 unrelated ones were added. No controller answered a read or repaired a chain for 25 to 34 s.

**Cause.** One flag said that old rooms were due. Every put or retire set it, and the ledger then worked out every old room, over every slot of the hyperperiod for each hop.

**Fix.** `OldRoomIndex` keeps the old rooms by change, and marks only a change whose rooms or successors a command has touched. Retires and reports in one log entry share one pass. That pass reads only the slots that each room uses.

**Test.** `StaleRest.N1507IsNotWorkedOut…` was seen to fail without the fix. `…IsWorkedOutOnceForTheRetiresOfAnEntry` needs the new argument of `apply`, so it was not run before. In the tester's script the repair now takes 0.1 s.

**Cost.** A command that does touch such a change still costs as much as the change is large, once for each entry, and once more before each put in that entry that follows a retire of its chains.
