# N1816: a cable fault opened a host whose clock was wrong

**Found by** an independent tester of the fixes, which is a model. Of two hosts on a passive switch, one's clock was 20 ms wrong, and the other's cable was out for 2 s. A put was then admitted on the wrong clock. 0.5.0 refuses it.

**Cause.** The fix of [N1601](n1601-two-servers-one-cut-cable.md). A host on which no keep-alive arrived counted as connected, whatever the last one had shown. Once the cut was blamed, it also explained the refusals that followed it.

**Fix.** An agent reports a way as cut only if it accepted the last keep-alive that came. When keep-alives arrive on a silent way and show a wrong clock, it dates the silence afresh. The leader doubts an `unwatched` host whose refusals began after the failure that is blamed for that way.

**Rejected.** Doubting every host that refuses keep-alives would close the last good server beside one whose clock has been blamed already.

**Tests.** `ACutOfTheOtherCableDoesNotOpenAHostWhoseClockIsWrong` and `AClockThatWentWrongWithNoWitnessIsDoubtedWhenOneReturns` in `tests/simulation/one_switch_test.cpp` failed before the fix.

**Cost.** If one of two servers has a wrong clock and is switched off, the other stays `doubted` until a keep-alive passes, as in 0.5.0 ([N1822](n1822-sound-server-stays-doubted.md)). A clock that goes wrong while its host has no witness is noticed only when one returns.
