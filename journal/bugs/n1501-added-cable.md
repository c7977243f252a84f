# N1501: an added cable overbooked two agents, and no controller started again

An independent tester, which is a model, found it.

**How it showed.** A camera on its own cable to a server got a second cable, to a switch. The change was taken, two agents were past their `carry_mbps`, and from the next snapshot on every start, `recover` and restore failed. A camera also lost its program that way.

**Cause.** A change that altered no present part was checked against no chain. But an added link can change `Plant::home`. A running ledger bore the result, and a loading one threw.

**Fix.** Every chain is checked, by [the rule for new plants](../plant-check.md). [What 0.5.0 has stored](../plant-check.md#what-050-has-stored) loads, and is mended through the log.

**Test.** `PlantCheck.N1501*`, `UnsoundLedger.N1501*`, and `test_overbooked_ledgers.py` on a directory and a backup that 0.5.0 wrote.

**Cost.** A change that only adds parts now proves and books every chain too.
