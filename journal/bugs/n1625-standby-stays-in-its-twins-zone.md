# N1625: a standby stayed in its twin's zone

**Found by** an independent tester, which is a model.

**It showed** after a room had been off for 2 s. The standby had been put beside its twin, never went back, and nothing said so.

**Cause.** Healing weighed only links and gaps. And it left a chain alone while its failure lasted, and forgot to look again when the part was back, unless some other chain lacked anything.

**Fix.** A zone that both grants need outweighs any detour. A plan that has left a chain alone for a part's sake makes the next return of a part start another. That also brings back chains whose path has only grown. `exposed` [names the zone](n1626-standby-lists-nothing-exposed.md) meanwhile.

**Wrong guess.** The first cause alone passed my test, whose outage was so short that healing was still due. The tester's script went on failing.

**Test.** `GoesBackToTheOtherRoomWhenThatReturns` in `tests/repair/zone_test.cpp`.

**Cost.** More moves after a part returns. A standby that was admitted into its twin's zone has no home elsewhere, and stays.
