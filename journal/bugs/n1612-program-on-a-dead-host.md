# N1612: a program on a dead spare host got a chain revoked

**Found by** an independent tester, which is a model.

**It showed** when a PLC's spare host was off, its program on the other was stopped, and the stage's server died.

**Cause.** The ledger kept the programs of a node that is not heard. So only the dead host had the program, and no other was tried.

**Fix.** A device's programs on a host that has `failed` count as gone, once that failure's two seconds are over.

[N1781](n1781-program-on-a-cordoned-host.md) is the same with a cordoned host.

**Test.** `AProgramOnADeadSpareHostKeepsNoChainFromBeingRepaired` in `tests/simulation/one_switch_test.cpp`.

**Cost.** A chain with `readmit` whose only program was on the dead host comes back on another host, as `admitted`.
