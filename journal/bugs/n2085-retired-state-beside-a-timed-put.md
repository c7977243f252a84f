# N2085: a state outlasted its chain's retire

**Found by** an independent tester, which is a model.

**How it showed.** A changeover retired a chain with state, and during its trial the id got a timed spec. After the commit the chain was put again, and went on with the old state, untold.

**Cause.** Only a put on an id that was gone began a new life of its states. The timed spec kept the id in force.

**Fix.** The commit of such a retire ends the states itself.

**Test.** `TimedStates.N2085*`.
