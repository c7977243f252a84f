# N1960: a refused `plant --make-room` took a chain's protection for good

**Found by** an independent tester, which is a model. 0.5.0 has it too.

**It showed** when a change that removes a PLC's second cable moved a protected chain off that cable, and was then refused for another client's put. The chain stayed exposed to a cable and a switch, without `protection_missing`, and `verify` failed.

**Cause.** The move's grants said which parts have no way around in the next plant. Only a plant that was set checked that again.

**Fix.** The ledger notes such moves in a nomination that has no puts. If that lapses with no new plant, it checks their grants against the present one, and the leader protects the chains again. That also covers a lost leader, and a client that hangs up.

**Not chosen.** The move could be checked at once. The leader would then protect the chain again over the very cable that is to go.

**Test.** `ThatDoesNotFollowItsMovesLeavesNoChainExposed` in `tests/admission/one_check_test.cpp`.

**Cost.** The status says nothing until the slowest move has had its time and two seconds more, which is a little over 4 s for short periods. A restore within that time forgets the check. A standby that such a move has put beside its twin is not marked.
