# N1879: a chain that an abort brought back did not learn of a new way

**Found by** an independent tester, which is a model.

**It showed** when a trunk was added while a changeover held a protected chain's old room. After the cancel the chain stayed exposed to the first trunk with no `protection_missing`, and `verify` failed the ledger.

**Cause.** A grant lists the parts that had no way around when it was planned. A change of the plant corrects that for the grants that chains hold, and those of an old room are held by nobody.

**Fix.** They are checked against the present plant when they come back.

**Test.** `N1879AChainThatAnAbortBringsBackLearnsOfAWayThatWasAddedMeanwhile` in `tests/admission/plant_check_test.cpp`.

**What is left.** A standby that comes back is not asked to leave a part that it shares with its twin, since only a planner can tell whether it could. `exposed` lists that part.
