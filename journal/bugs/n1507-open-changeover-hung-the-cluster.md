# N1507: puts beside a large open changeover hung the cluster

**Found by.** An independent tester, which is a model.

**How it showed.** A changeover had taken the room of 500 chains, and 1,000 unrelated ones were added. No controller answered a read or repaired a chain for 25 to 34 s.

**Cause.** One flag said that old rooms were due. Every put or retire set it, and the ledger then worked out every old room, over every slot of the hyperperiod for each hop.

**Fix.** `OldRoomIndex` keeps the old rooms by change, and marks only a change whose rooms or successors a command has touched. Retires and reports in one log entry share one pass. That pass reads only the slots that each room uses.

**Test.** `StaleRest.N1507IsNotWorkedOut…` was seen to fail without the fix. `…IsWorkedOutOnceForTheRetiresOfAnEntry` needs the new argument of `apply`, so it was not run before. In the tester's script the repair now takes 0.1 s.

**The rest.** A request that does touch such a change still costs as much as the change is large. With 500 timed puts of its successors in the leader's line, a repair took 2.9 s. Making that one case cheaper would leave the next, so the rule is now general:
for 2 s after a verdict or a repair is proposed, the decider sends back every put and retire that has waited for it for 0.1 s. Its controller proposes it again, as one that has had to wait for a displaced chain.
`Backlog.N1507…` failed without that.

**Cost.** While the leader is that far behind during a failure, requests are planned twice.
