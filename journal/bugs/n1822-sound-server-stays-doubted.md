# N1822, open: the sound one of two servers stays `doubted` when the other, whose clock was wrong, is switched off

**Found by** an independent tester of the fixes, which is a model. Puts are refused from then on.

**Cause.** It is the price of [N1816](n1816-wrong-clock-is-opened.md). Two agents can tell only that their clocks differ, and either may be the one that was switched off. Promise 4 then allows no grant.

**What to do.** Start the other server again with its clock mended.

**Test.** `TheSoundOfTwoServersOpensWhenTheOneWithTheWrongClockIsSwitchedOff` in `tests/simulation/one_switch_test.cpp` is expected to fail.

**Why the controllers cannot break the tie.** They could compare each agent's heartbeats with their own clock. But the clock that is wrong here is the one that stamps frames, which no heartbeat shows.
The survivor reports the same, but for the sign of the offset, whether its own clock or the other's is wrong, and either may be wrong in either direction. So any rule that opens the sound one also opens the other.
