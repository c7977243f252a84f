# N2840: a chain was due before its source could begin

**How it showed.** In `simulation --seed 49 --controllers 5 --mix --passive`, a new attached chain counted its first cycle as lost, though its path was healthy and its source had no turn for that cycle.

**Cause.** After a cold start, the leader's time was 2.2 s behind until it had heard enough agents. In those 70 ms it named the chain's first instant, which was long past for the source, and dated the duty. A duty begins at the ledger's time, or at the release that the source has reported if that is later. But a grant that is held reports only that its path is ready, and the release that it names passed before the order came.

**Wrong guess.** The default waits had just changed this chain's phase, and looked like the cause. They only moved the report into those 70 ms.

**Fix.** The first instant is counted from the time of the source's report, if that is ahead of the ledger's. The controller that passes the report on has already held it against its own clock. With a leader whose time is right, nothing changes.

**What is left.** If the report is older than the cold start, the ledger has no such evidence. A chain whose source program attaches in those few milliseconds could still count cycles from before its first turn. No seed has shown that.

**Test.** `Admission.N2840ALeaderWhoseTimeIsBehindNamesAFirstInstantThatIsStillToCome`, and the seed.
