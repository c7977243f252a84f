# U6 and W21, open: an agent that lags gets healthy chains revoked

**Found by** the runs of [the passive campus](../passive-campus-live.md), and by the simulation, whose busy agents were then made quick enough.

**It shows** when an agent reads its datagrams more slowly than they come. Its ways fall silent, and it is judged like a dead one. Nothing books the keep-alives that its ways bring.

**Measured.** In a script with eight servers on one switch, a chain ran on while each datagram took an agent 10 ms, and was revoked at 20 ms.

**No fix was tried.** An agent that is 250 ms late drops its frames, so its chains really get no results. To keep them `running` would be a wrong answer too. The cure is to refuse a plant whose keep-alives an agent cannot read, which needs a figure that no plant states.

**Test.** `AgentsThatLagGetNoHealthyChainRevoked` in `tests/simulation/one_switch_test.cpp` is marked as expected to fail.
