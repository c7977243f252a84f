# N1160: `replay` counted a program's earlier misses as part of an outage

**Found by** a model that read the manual as a newcomer. `replay` gave a dead server an outage of 1,200 ms, while the PLC's log and `history` had one lost cycle of 100 ms.

**Cause.** `counted_between` subtracted the earlier counts of four causes, by name. The four causes of attached programs came later, so 11 cycles that were `absent` before the replay stayed in.

**Fix.** It goes through `kMissCauses`.

**Test.** `Report.AProgramsEarlierMissesAreNotPartOfTheOutage`.
