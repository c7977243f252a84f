# N1821: one cut cable revoked every chain on a switch whose other servers had no controller

**Found by** an independent tester of the fixes, which is a model. The management network was down for all servers but one, and that one's cable was cut.

**Cause.** The second fix of [N1600](n1600-running-on-a-dead-host.md), before it was released. An agent that was heard counted as a witness on its switch, though it had lost that switch itself.

**Fix.** It counts only while it says that keep-alives cross the switch. Pings do not count, since a wrong clock lets them through.

**Test.** `TheOnlyServerThatIsHeardCondemnsNoOthersByLosingItsOwnCable` in `tests/simulation/one_switch_test.cpp` failed before the fix.
