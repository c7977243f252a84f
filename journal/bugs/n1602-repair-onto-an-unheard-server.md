# N1602: a repair onto a dead server that was only `unheard` never ended

**Found by** an independent tester, which is a model.

**It showed** after the fault of [N1600](n1600-running-on-a-dead-host.md). The chain stayed `displaced`, and other chains' puts timed out.

**Cause.** A grant that waited for an `unheard` node counted as good, since the controllers may be the island. And a starting repair held up competing requests with no limit.

**Fix.** Such a grant is stranded if one of its segments joins that node to an agent that is heard. The chain then moves or is revoked, as for an `unreachable` node. A starting repair's stake lapses with its two seconds, in plant time.

**Test.** `ARepairLeavesAServerThatHasDiedWithBothItsWitnesses` in `tests/simulation/one_switch_test.cpp`. `EndsWithItsTwoSecondsThoughItNeverStarts` in `tests/ledger/stakes_test.cpp`.

**Cost.** None is known.
