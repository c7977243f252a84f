# N2780: a dead hosted device was called `healthy` during a roll call

**Found by** the script of [N1616](n1616-dead-device-turns-healthy.md), which showed it in four of seven runs on a busy machine.

**It showed** when the controllers came back from a pause or had a new leader, and heard a spare host before the host that missed the device. A revoked chain was admitted to the dead PLC, and revoked again.

**Cause.** A word from before the roll call does not count. So no host seemed to miss the device, and its stretch seemed to have no witness left.

**Fix.** While a stretch's host is awaited, the ledger's verdict on that stretch stands. Our first fix kept only the device's verdict, and the script still showed it in one of six runs: the stretch itself was reopened when its switch turned `healthy`. With both, it passed nine of nine.

**Test.** `PassiveRing.ADeadDeviceStaysFailedWhileANewLeaderAwaitsTheHostThatMissesIt`.
