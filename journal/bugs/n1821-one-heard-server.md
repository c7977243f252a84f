# N1821: one cut cable revoked every chain on a switch whose other servers had no controller

**Found by** an independent tester of the fixes, which is a model. The management network was down for all servers but one, and that one's cable was cut.

**Cause.** The second fix of [N1600](n1600-running-on-a-dead-host.md), before it was released. An agent that was heard counted as a witness on its switch, though it had lost that switch itself.

**Fix.** It takes two agents that are heard, and that exchange keep-alives across the switch. Pings do not count, since a wrong clock lets them through.

**Guessed wrongly.** One agent's word that a way works was tried first. If both faults came at once, its two witnesses had `failed`, and the return of its cable then condemned the servers beyond them.

**Test.** `TheOnlyServerThatIsHeardCondemnsNoOthersByLosingItsOwnCable` in `tests/simulation/one_switch_test.cpp`, and the test after it, failed before their fixes.
