# N29: more memory for a graph's stage gave 429 for ever

**Found by** an independent tester (a model).

**How it showed.** A stage that is bound to one node got more `memory_mb` than the node has. The dry run said yes, each put got 429, and `schedule` aborted.

**Cause.** A branch took its program for free if the node had it loaded, at whatever size. The ledger turned each plan back as a lost race.

**Fix.** The branch asks for what it adds.

**Test.** `Planning.CountsTheMemoryThatAGraphsStageGains`.

**Cost.** None.
