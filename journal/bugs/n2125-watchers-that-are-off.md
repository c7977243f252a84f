# N2125: watchers on a machine that was switched off held up all event streams

**Found by** an independent tester, which is a model. It came in with the fix of [K49](k49-streams-crowd-out-the-log.md), and was in no release.

**Cause.** While the kernel looks for a neighbour's address, it keeps the packets for it, and charges them to their sockets. The feed took them for a full link.

**Fix.** A stream does not count once a packet of it has had to be sent again twice, or once it has had packets waiting for half a second.

**Test.** `test_full_link.test_n2125_*` keeps the packets in a queue of their own, and so shows the second rule. The tester's script shows the first.
