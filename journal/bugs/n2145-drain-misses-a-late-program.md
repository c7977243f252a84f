# N2145: a drain of a host never went on when the device's programs started on the spare

**Found by** an independent tester, which is a model. Release 0.5.0 has it too.

**It showed** after a drain had found no program on the spare host. The operator started them, and the chain stayed. If the camera's program was then stopped on the drained host, the line stood still for good.

**Cause.** A chain without a place is tried again when something has opened, and only a stage's program counted as that.

**Fix.** A hosted device's program counts too (`ledger/upkeep.cpp`).

**Test.** `ADrainGoesOnWhenTheProgramsStartOnTheSpareHost` in `tests/repair/hosted_protection_test.cpp`.
