# W26: a chain was revoked for room that another of the same round freed

**Found by** the simulation, which excused it.

**Cause.** A chain that is revoked may still hold room, such as that of a repair which waits for an agent. The round planned the others beside that room, and revoked them in the same entry.

**Fix.** Those others are left to the next round while their two seconds allow it (`await_room_of_the_revoked` in `repair/solve.cpp`). Up to eight chains that hold room are revoked one in a round, so that each sees the others' room too.

**Test.** `AChainGetsTheRoomOfOneThatTheSameRoundRevokes` in `tests/repair/order_test.cpp`. The simulation now excuses this only after 1.6 s, or in a huge failure.

**What is left (W8, U7).** In a failure of more than 512 chains, a revocation stands whatever room has opened, since there is no time to search twice. `InAHugeFailureAChainGetsRoomThatOpensWhileItIsPlanned` is marked as expected to fail.
