# N142: going back from an unfinished upgrade lost admitted chains

**Found by** an independent tester that is a model.

**How it showed.** In an upgrade from 0.2.0, a stage failed on a camera's frames, and its chain moved. After going back, 20 of 21 chains were gone.

**Cause.** The leader logged ailments and streaks of programs at any feature version, and the ledger decided on them. Release 0.2.0 skips those
fields, so it replayed the same log to another ledger.

**Fix.** Below feature version 2 the leader logs only what 0.2.0 knows: a program runs, or has gone. The ledger is unchanged, since logs that
0.3.0 wrote must replay as they did. I compared the fields of all commands across the three releases, and found only N143 besides.

**Test.** `SickPrograms.NothingIsLoggedThatRelease020WouldReadOtherwise`.

**Cost.** Until an upgrade from 0.2.0 is complete, a chain stays on a stage that fails, as it did in 0.2.0. What a leader of 0.3.0 has logged stays logged.
