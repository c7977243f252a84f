# N278: changes of the plant, one after another, kept chains displaced

**Found by** an independent tester that is a model. Release 0.3.0 has it too.

**How it showed.** A client changed the plant's description 20 times a second while 40 edge nodes died. Their chains stayed `displaced` until it stopped, 8 s later.

**Cause.** A change of the plant loads all planners afresh, and the ledger drops a round that was planned for the former version. A large round never ended in time.

**Fix.** A change of the plant waits while a chain is displaced and within its two seconds. It waits two seconds at most, since it may be what ends the failures.

**Test.** `Controllers.AChangeOfThePlantWaitsForRepairsButNotForEver`.

**Measured,** twice on four busy cores: 1.1 and 3.5 s. In the slow run the agents were starved, and chains were displaced before the fault. One run with no real change did the same, and took 3.3 s.
Each change still sends every agent its whole table.

**Cost.** That wait.
